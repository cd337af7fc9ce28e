add_module(runtime tabletdb_base spdlog::spdlog PkgConfig::liburing CURL::libcurl OpenSSL::SSL)
# Its <linux/tcp.h> conflicts with <netinet/tcp.h>, which lacks the newer fields of tcp_info.
set_source_files_properties(real/socket_pacer.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# GCC reports a mismatch if it inlines only one of the two operators into a coroutine.
set_source_files_properties(frame_allocator.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
