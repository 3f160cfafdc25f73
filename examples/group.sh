# Sourced by the examples' checks. Runs `$wrenfield up` with the given flags in $scratch, until the check ends.
scratch=$(mktemp -d)
export WRENFIELD_DIR=$scratch/group
"$wrenfield" up "$@" >"$scratch/output" 2>&1 &
up=$!
trap 'kill $up; wait $up || true; rm -rf "$scratch"' EXIT
until grep -qs '^ready' "$scratch/output"; do
    kill -0 $up || { cat "$scratch/output"; exit 1; }
    sleep 0.2
done
