#!/bin/sh
# Creates .toolchain from environment.yml, unless it was created from the same file.
set -eu
cd "$(dirname "$0")/.."
# A symbolic link points to an environment that the developer maintains.
if [ -L .toolchain ] || cmp -s environment.yml .toolchain/environment.yml; then
  exit 0
fi
for installer in micromamba mamba conda; do
  if command -v "$installer" >/dev/null; then
    echo "Creating the toolchain in .toolchain with $installer"
    rm -rf .toolchain
    "$installer" env create --yes --quiet --prefix "$PWD/.toolchain" --file environment.yml
    cp environment.yml .toolchain/environment.yml
    exit 0
  fi
done
echo "tabletdb gets its compiler, libraries, etcd and MinIO from conda-forge, but none of micromamba," >&2
echo "mamba and conda is on PATH. Install micromamba, then run make again:" >&2
echo "  https://mamba.readthedocs.io/en/latest/installation/micromamba-installation.html" >&2
exit 1
