/* A tiled float32 GEMM. avx2.c and avx512.c define the vector operations, and include it through zeros.h.
 *
 * Each element is summed in the order of the inner index, DEPTH terms at a time. So its bits depend neither on the
 * vectors and tiles nor on where the matrices lie in memory. */
#include <string.h>

#include "gemm.h"

#define UNROLLED _Pragma("GCC unroll 16")

enum { DEPTH = 256, PANEL = VECTORS * LANES, TALLEST = 8 };
typedef int Order __attribute__((vector_size(sizeof(Vector))));

INLINE Size least(Size a, Size b) { return a < b ? a : b; }
INLINE Matrix from(Matrix m, Size row, Size column) { return m.at += row * m.down + column * m.across, m; }
INLINE Vector *place(float *panels, Size depth, Size k, Size j) {
    return (Vector *)(panels + (j - j % PANEL) * depth + k * PANEL + j % PANEL);
}

/* Transposes LANES x LANES elements by perfect shuffles. */
INLINE void transpose(Vector square[LANES]) {
    Order low;
    UNROLLED for (int i = 0; i < LANES; i++) low[i] = i / 2 + i % 2 * LANES;
    UNROLLED for (int round = 1; round < LANES; round *= 2) {
        Vector mixed[LANES];
        UNROLLED for (int i = 0; i < LANES; i++)
            mixed[i] = __builtin_shuffle(square[i / 2], square[(i + LANES) / 2], low + i % 2 * LANES / 2);
        UNROLLED for (int i = 0; i < LANES; i++) square[i] = mixed[i];
    }
}

/* Copies b into row-major panels of PANEL columns. */
static void pack(float *panels, Matrix b, Size depth, Size columns) {
    for (Size k = 0; b.across == 1 && k < depth; k++)
        for (Size j = 0; j < columns; j += LANES) {
            _mm_prefetch(from(b, k + 4, j).at, _MM_HINT_T0);
            *place(panels, depth, k, j) = load(from(b, k, j).at, columns - j);
        }
    for (Size j = 0; b.across != 1 && j < columns; j += LANES)
        for (Size k = 0; k < depth; k += LANES) {
            Vector square[LANES];
            UNROLLED for (int i = 0; i < LANES; i++)
                square[i] = load(from(b, k, j + i).at, j + i < columns ? depth - k : 0);
            transpose(square);
            UNROLLED for (int i = 0; i < LANES; i++)
                if (k + i < depth) *place(panels, depth, k + i, j) = square[i];
        }
}

/* Computes one tile of c. `rows` and `vectors` are constants after inlining, so the sums stay in registers. */
INLINE void tile(int rows, int vectors, const Gemm *p, Matrix a, Size j) {
    /* The next strip is fetched while this one is worked on. */
    const float *next = p->a.across == 1 ? from(p->a, rows, 0).at : p->a.at + 16;
    const Size pace = p->a.across == 1 ? rows : p->a.across;
    const Vector *panel = (const Vector *)(p->b.at + j * p->depth);
    Vector sums[TALLEST][VECTORS];
    UNROLLED for (int r = 0; r < rows; r++)
        UNROLLED for (int v = 0; v < vectors; v++) {
            sums[r][v] = broadcast(0);
            if (v * LANES % 16 == 0) _mm_prefetch(p->c + r * p->down + j + v * LANES, _MM_HINT_T0);
        }
    _Pragma("GCC unroll 2") for (Size k = 0; k < p->depth; k++) {
        _mm_prefetch(next + k * pace, _MM_HINT_T1);
        UNROLLED for (int r = 0; r < rows; r++)
            UNROLLED for (int v = 0; v < vectors; v++)
                sums[r][v] = fmadd(broadcast(*from(a, r, k).at), panel[k * VECTORS + v], sums[r][v]);
    }
    UNROLLED for (int r = 0; r < rows; r++)
        UNROLLED for (int v = 0; v < vectors; v++) {
            float *c = p->c + r * p->down + j + v * LANES;
            Size count = v < vectors - 1 ? LANES : p->columns - j - v * LANES;
            Vector result = sums[r][v] * p->alpha;
            /* With a beta of 0, c may hold anything, even NaN. */
            store(c, count, p->beta ? fmadd(load(c, count), broadcast(p->beta), result) : result);
        }
}

INLINE void strip(int rows, const Gemm *p, Matrix a) {
    for (Size j = 0; j < p->columns; j += PANEL) {
        Size width = least(p->columns - j, PANEL);
        if (VECTORS > 2 && width > 3 * LANES) tile(rows, VECTORS, p, a, j);
        else if (VECTORS > 2 && width > 2 * LANES) tile(rows, VECTORS - 1, p, a, j);
        else if (width > LANES) tile(rows, 2, p, a, j);
        else tile(rows, 1, p, a, j);
    }
}

/* Computes strips of `rows` rows from the top, and removes them from `p`, until fewer rows are left. */
INLINE void strips(int rows, Gemm *p) {
    float copy[TALLEST * DEPTH];
    for (; p->rows >= rows; p->rows -= rows, p->a = from(p->a, rows, 0), p->c += rows * p->down) {
        Matrix a = p->a;
        /* Columns that lie far apart push each other out of the cache, which matters if many tiles read them. */
        if (a.across != 1 && p->columns > 4 * PANEL) {
            for (Size k = 0; k < p->depth; k++) memcpy(copy + k * rows, a.at + k * a.across, rows * sizeof(float));
            a = (Matrix){copy, 1, rows};
        }
        strip(rows, p, a);
    }
}

static void all_strips(Gemm p) {
    if (2 * least(p.columns, PANEL) <= PANEL) strips(TALLEST, &p);
    strips(6, &p), strips(4, &p), strips(2, &p), strips(1, &p);
}

/* How many columns of b are packed at a time. */
INLINE Size packed_columns(Gemm g) { return ROOM / least(g.depth, DEPTH) / PANEL * PANEL; }

/* The product with the part of b that begins at row k and column j, once that has been packed. */
INLINE Gemm part(Gemm g, float *panels, Size k, Size j) {
    return (Gemm){from(g.a, 0, k), {panels}, g.c + j, g.alpha, k ? 1 : g.beta, g.down,
                  g.rows, least(DEPTH, g.depth - k), least(packed_columns(g), g.columns - j)};
}

/* `panels` has room for ROOM elements. */
static void multiply_whole(Gemm g, float *panels) {
    for (Size j = 0; j < g.columns; j += packed_columns(g))
        for (Size k = 0; k < g.depth; k += DEPTH) {
            Gemm p = part(g, panels, k, j);
            pack(panels, from(g.b, k, j), p.depth, p.columns);
            all_strips(p);
        }
}
