#!/bin/bash
# Starts this machine's part of a test site that spans machines: simfs, MinIO and etcd. The servers
# have fixed ports and a public password, so use it on a private network only.
#
#   SIMFS_HOSTS="a b" MINIO_HOSTS="c d e f" ETCD_HOSTS="g h i" bench/site.sh COMMAND
#
#   simfs HOST DIR [OPTION...]  the servers of HOST: MDS_EACH and OSS_EACH of them, 2 by default
#   minio HOST DIR              its member of one erasure-coded cluster, with PARITY (2) parity drives
#   etcd HOST DIR               its member; with ETCD_INITIAL_CLUSTER_STATE=existing, a replacement
#   bucket                      waits for MinIO, and makes the bucket
#   put HOST GB, get HOST GB    the store's capacity: run on each of Sheaf's machines at once; prints the seconds
#   drop HOST GB                removes what those have stored
#   env [PREFIX]                prints the variables for sheaf, and SOURCE
#
# PORT moves simfs, so that a second one can run beside the first.
set -euo pipefail
read -ra simfs_hosts <<<"${SIMFS_HOSTS:-}"
read -ra minio_hosts <<<"${MINIO_HOSTS:-}"
read -ra etcd_hosts <<<"${ETCD_HOSTS:-}"
port=${PORT:-7000}
user=sheaf-test secret=sheaf-test-secret

joined() { local IFS=, && echo "$*"; }

# addresses FIRST_PORT EACH: one server on each host in turn.
addresses() {
  local i host
  for ((i = 0; i < $2; i++)); do
    for host in "${simfs_hosts[@]}"; do echo "$host:$(($1 + i))"; done
  done
}

start() { # DIR COMMAND...
  mkdir -p "$1"
  "${@:2}" >>"$1.log" 2>&1 </dev/null &
}

start_simfs() {
  local kind index address mds oss
  mapfile -t mds < <(addresses "$port" "${MDS_EACH:-2}")
  mapfile -t oss < <(addresses $((port + 100)) "${OSS_EACH:-2}")
  for kind in mds oss; do
    local -n all=$kind
    for index in "${!all[@]}"; do
      address=${all[index]}
      [[ ${address%:*} == "$1" ]] || continue
      start "$2/$kind$index" simfs "$kind" "$2/$kind$index" --index "$index" --listen "0.0.0.0:${address#*:}" \
        "${@:3}" --mds "${mds[@]}" --oss "${oss[@]}"
    done
  done
}

start_minio() {
  local host drives=()
  for host in "${minio_hosts[@]}"; do drives+=("http://$host:9000$2/minio"); done
  # Its own default, 10m, lets a member that is lost silently hold up the others (docs/storage.md).
  MINIO_CONN_USER_TIMEOUT=${MINIO_CONN_USER_TIMEOUT:-5s} \
    MINIO_ROOT_USER=$user MINIO_ROOT_PASSWORD=$secret MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CI_CD=on \
    MINIO_SCANNER_SPEED=slowest MINIO_STORAGE_CLASS_STANDARD=EC:${PARITY:-2} start "$2/minio" minio server --quiet --address :9000 "${drives[@]}"
}

start_etcd() {
  local host members=()
  for host in "${etcd_hosts[@]}"; do members+=("$host=http://$host:2380"); done
  start "$2/etcd" etcd --name "$1" --data-dir "$2/etcd" --initial-cluster "$(joined "${members[@]}")" \
    --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$1:2379" \
    --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls "http://$1:2380"
}

# transfer METHOD HOST GB: objects of 8 MiB, with two requests at a time for each member.
transfer() {
  local i object began=$EPOCHREALTIME
  object=$(mktemp)
  head -c 8M /dev/urandom >"$object"
  for ((i = 0; i < $3 * 1000000000 >> 23; i++)); do
    printf 'url = http://%s:9000/sheaf/rates/%s/%s\noutput = /dev/null\n' "${minio_hosts[i % ${#minio_hosts[@]}]}" "$2" $i
    [[ $1 != PUT ]] || echo "upload-file = $object"
  done | curl -fsS -X "$1" --no-progress-meter --parallel --parallel-immediate --parallel-max $((2 * ${#minio_hosts[@]})) \
    --aws-sigv4 aws:amz:us-east-1:s3 --user "$user:$secret" -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" --config -
  rm "$object"
  awk "BEGIN { print $EPOCHREALTIME - $began }"
}

case ${1:-} in
  simfs | minio | etcd) "start_$1" "${@:2}" ;;
  bucket)
    curl -fsS --retry 60 --retry-delay 1 --retry-all-errors -X PUT --aws-sigv4 aws:amz:us-east-1:s3 \
      --user "$user:$secret" -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" "http://${minio_hosts[0]}:9000/sheaf"
    ;;
  put | get) transfer "${1^^}" "${@:2}" ;;
  drop) transfer DELETE "${@:2}" ;;
  env)
    echo "export AWS_ACCESS_KEY_ID=$user AWS_SECRET_ACCESS_KEY=$secret SHEAF_PASSWORD=$secret"
    echo "export SHEAF_REPOSITORY=s3:http://$(joined "${minio_hosts[@]/%/:9000}")/sheaf/${2:-repo}"
    echo "export SHEAF_LEDGER=etcd://$(joined "${etcd_hosts[@]/%/:2379}") SOURCE=simfs://${simfs_hosts[0]}:$port"
    ;;
  *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
