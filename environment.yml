name: tabletdb
channels:
  - conda-forge
  - nodefaults
dependencies:
  # Toolchain
  - gxx_linux-64=15
  - cmake>=3.28
  - ninja
  - mold
  - ccache
  - pkg-config
  - patchelf
  - clang-tools=22
  - clang-22  # The built-in headers that clang-tidy needs.
  - compiler-rt=22  # libFuzzer and the sanitizers of Clang.
  # Libraries
  - libboost-devel=1.91
  - liburing
  - fmt
  - spdlog>=1.15
  - cli11
  - yaml-cpp
  - zstd
  - lz4-c
  - xxhash
  - mimalloc
  - openssl
  - libcurl
  - pugixml
  - aws-c-auth
  - gtest
  - gmock
  - benchmark
  # Servers for local clusters, the demo and the tests
  - etcd=3.4
  - minio-server
  - libjemalloc  # For Cassandra in the benchmarks.
  # Tests and tools
  - python=3.12
  - pytest
  - pytest-xdist
  - cassandra-driver
  - matplotlib-base
  - jsonschema
  - prometheus_client
  - pyyaml
  - selenium
  - ruff
  - mypy
