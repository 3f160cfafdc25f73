#!/bin/sh
# Turns a list of machines into a plan for `wrenfield init`:   examples/plan.sh machines.txt > plan.toml
#
#   site lisbon 38.7 -9.1     a site and its location; the servers listed after it are in it
#   server 192.0.2.11         IPv4; it listens on 7100 (vehicles), 7101 (peers) and 7102 (API)
#   server 192.0.2.11 7110    another on the same machine, on three ports from this one
#   router 192.0.2.1          a machine that runs `wrenfield-lab load`, or a router; on real anycast list none
set -eu
awk '
$1 == "site" && NF == 4 {
    site = $2
    printf "[[site]]\nname = \"%s\"\nlocation = [%s, %s]\n\n", site, $3, $4
    next
}
$1 == "server" && (NF == 2 || NF == 3) && site != "" {
    port = NF == 3 ? $3 : 7100
    printf "[[server]]\nsite = \"%s\"\n", site
    printf "listen = { vehicles = \"%s:%d\", peers = \"%s:%d\", api = \"%s:%d\" }\n\n", $2, port, $2, port + 1, $2, port + 2
    next
}
$1 == "router" && NF == 2 {
    if (first == "") first = $2
    else others = others "\"" $2 "\", "
    next
}
NF > 0 && $1 !~ /^#/ {
    print "line " NR " is not a site, a server after a site, or a router: " $0 > "/dev/stderr"
    exit 1
}
END {
    if (first != "") printf "[router]\nlisten = \"%s:7100\"\ncontrol = \"127.0.0.1:7103\"\nalso_from = [%s]\n", first, others
}
' "$@"
