// The loops of the column codecs are two to four times as fast with AVX2 or AVX-512, which not every x86-64
// has.
#pragma once

// Compiles a function, with all that it calls, once for each instruction set; the loader picks one. The
// resolver runs before a sanitizer is initialized, and Clang cannot flatten such a function.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__) && \
    !defined(__SANITIZE_ADDRESS__)
#define VECTOR_CLONES [[gnu::flatten, gnu::target_clones("default", "arch=x86-64-v3", "arch=x86-64-v4")]]
#else
#define VECTOR_CLONES
#endif
