/* The GEMM of tiles.h, with AVX-512. */
#pragma GCC target("avx512f")
#include <immintrin.h>

#define INLINE static inline __attribute__((always_inline))
#define MULTIPLY multiply_avx512

enum {
    LANES = 16,
    VECTORS = 4, /* Vectors in a row of a tile. With 6 rows, the sums fill three quarters of the registers. */
    ROOM = 1 << 16, /* Elements of b that are packed at a time. They must stay in the L2 cache. */
};
typedef __m512 Vector;

INLINE Vector broadcast(float value) { return _mm512_set1_ps(value); }
INLINE Vector fmadd(Vector a, Vector b, Vector sum) { return _mm512_fmadd_ps(a, b, sum); }

/* These touch only the first `count` elements. */
INLINE __mmask16 first(long count) { return count < LANES ? (1 << count) - 1 : 0xFFFF; }
INLINE Vector load(const float *at, long count) { return _mm512_maskz_loadu_ps(first(count), at); }
INLINE void store(float *at, long count, Vector value) { _mm512_mask_storeu_ps(at, first(count), value); }

#include "zeros.h"
