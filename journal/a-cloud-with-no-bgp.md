# A cloud with no BGP

## The problem

A trial by a new user, from the manual alone, found no path for a cloud. The guides assumed BGP or our stand-in router, `/v1/health` needed a client certificate, Java refused a server's certificate without a hosts file, and the image had never been built.

## What we chose

Nothing changed for vehicles. [The signed list of addresses](the-signed-list-of-addresses.md) already works with no home, so a zone's balancer is just a further address. None of these choices was timed.

| Question | Chosen | Passed over |
|---|---|---|
| How a balancer asks | A plain port with one call. It asks the loop as the server itself, and keeps the answer for 100 ms, so strangers cost the loop at most ten calls a second | Optional client certificates on the API's port, which would put every route one mistake away from strangers. A flag that the loop sets, which stays green if the loop hangs |
| Where that is set | A flag and a variable | A key in `server.toml`. Release 0.3.0 refuses unknown keys, so going back would fail |
| Which names are certified | The host of the advertised API address, but none under `.wrenfield`, since peers take any name in a certificate | Widening provisioners' name constraints, which are all that stops them from making admins |
| StatefulSets | One for each server | One for each zone. Its pods would share a Secret, and so each other's keys, and scaling it would suggest that a server needs no `add` |
| Restarts | `OnDelete`, and no liveness probe | Rolling updates, which go by readiness. A healthy server may still hold a replica that cannot be spared |

## What running it found

- An `emptyDir` can be written by any user, so the server refused to keep its restart proof there, and every crash would have counted as a reboot. The manifest now names a folder inside it. The schemas could not have shown that, so the image's check mounts folders as Kubernetes does, and takes its variables from the manifest.
- Buildah 1.28 let the image's `VOLUME` hide the folder that was mounted in its place. We dropped that line, since an anonymous volume is no place for reports anyway.
- A real API server, of Kubernetes 1.34.3 and with no nodes, accepted every manifest with no warning under the `restricted` policy for pods.
- `crun` would not start a container on the machine that we had, whose cgroups are hybrid. So the check uses a chroot, as the package's does, and no container runtime has run the image.
