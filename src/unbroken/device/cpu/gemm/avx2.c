/* The GEMM of tiles.h, with AVX2. */
#pragma GCC target("avx2,fma")
#include <immintrin.h>

#define INLINE static inline __attribute__((always_inline))
#define MULTIPLY multiply_avx2

enum {
    LANES = 8,
    VECTORS = 2, /* Vectors in a row of a tile. With 6 rows, the sums fill three quarters of the registers. */
    ROOM = 1 << 15, /* Elements of b that are packed at a time. They must stay in the L2 cache. */
};
typedef __m256 Vector;

INLINE Vector broadcast(float value) { return _mm256_set1_ps(value); }
INLINE Vector fmadd(Vector a, Vector b, Vector sum) { return _mm256_fmadd_ps(a, b, sum); }

/* These touch only the first `count` elements. */
INLINE __m256i first(long count) { return (__m256i)((__v8si){0, 1, 2, 3, 4, 5, 6, 7} < (int)count); }
INLINE Vector load(const float *at, long count) {
    return count < LANES ? _mm256_maskload_ps(at, first(count)) : _mm256_loadu_ps(at);
}
INLINE void store(float *at, long count, Vector value) {
    count < LANES ? _mm256_maskstore_ps(at, first(count), value) : _mm256_storeu_ps(at, value);
}

#include "zeros.h"
