#!/usr/bin/env bash
# create_package.sh BINARY ARCHIVE: packs the binary, etcd and the toolchain's libraries into a relocatable archive.
set -euo pipefail
binary=$(realpath "$1")
archive=$(realpath "$2")
cd "$(dirname "$0")/.."
staging_directory=$(mktemp -d)
trap 'rm -r "$staging_directory"' EXIT
root=$staging_directory/tabletdb

install -D -t "$root/bin" "$binary" .toolchain/bin/{etcd,etcdctl} tools/copy_from_cassandra.py
# glibc is not in the toolchain's lib directory, and comes from the host.
mapfile -t libraries < <(ldd "$binary" | sed -n 's|.* => \(.*/\.toolchain/.*\) (0x.*|\1|p')
install -D -t "$root/lib" "${libraries[@]}"
.toolchain/bin/python packaging/collect_licenses.py "$root/licenses" .toolchain/bin/etcd "${libraries[@]}"
.toolchain/bin/x86_64-conda-linux-gnu-strip --strip-debug "$root/bin/tabletdb" "$root"/lib/libstdc++*
.toolchain/bin/patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$root/bin/tabletdb"
install -D -m 644 -t "$root/etc" packaging/{*.service,*.yaml}
cp -r README.md CHANGELOG.md LICENSE docs monitoring "$root"
tar --create --gzip --owner=0 --group=0 --mode=a+rX,go-w --file "$archive" --directory "$staging_directory" tabletdb
echo "Created $archive"
