#!/bin/sh
# Runs clang-tidy on the given source files, or on all, with the compile commands of the lint preset.
set -eu
cd "$(dirname "$0")/.."
toolchain="$PWD/.toolchain"
if [ $# -eq 0 ]; then
  set -- $(find src tests -name '*.cc')
fi
printf '%s\n' "$@" | grep '\.cc$' | xargs -P "${JOBS:-$(nproc)}" -n 1 \
  "$toolchain/bin/clang-tidy" -p build/lint --quiet \
  --extra-arg="--gcc-toolchain=$toolchain" \
  --extra-arg="--sysroot=$toolchain/x86_64-conda-linux-gnu/sysroot" \
  --extra-arg=-Wno-error --extra-arg=-Wno-unknown-warning-option --extra-arg=-fno-caret-diagnostics
