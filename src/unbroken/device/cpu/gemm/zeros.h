/* MULTIPLY, which spares the GEMM of tiles.h the zeros that padded and ignored tokens leave in gradients.
 *
 * Such a token is a row of a in the gradient of a layer's input, and a column of a in the gradient of its weight.
 * The bits are those of the whole product. Adding 0 * b to a sum changes it only if b is not finite, or if the sum is
 * -0, which takes an underflow. Both are noticed, and the whole product is then computed after all. */
#include "tiles.h"

#define NOT_INLINED static __attribute__((noinline))

enum {
    MOST_TOKENS = 1 << 16,
    FEWEST_COLUMNS = 256, /* With fewer, looking for the zeros would cost too much of a product that has none. */
    ONE_IN = 16, /* At least one in so many tokens must be idle. */
    MAGNITUDE = 0x7FFFFFFF,
    INFINITE = 0x7F800000,
};

/* The bits of the largest magnitude, which are ordered as the magnitudes are. */
INLINE int largest_bits(const float *at, Size count) {
    int largest = 0, bits;
    for (Size i = 0; i < count; i++) {
        memcpy(&bits, at + i, sizeof bits);
        largest = (bits & MAGNITUDE) > largest ? bits & MAGNITUDE : largest;
    }
    return largest;
}

INLINE int is_finite(const float *at, Size count) { return largest_bits(at, count) < INFINITE; }

INLINE int is_zero(const float *at, Size count) {
    if (largest_bits(at, 1)) return 0;
    for (Size done = 0; done < count; done += 256)
        if (largest_bits(at + done, least(256, count - done))) return 0;
    return 1;
}

/* The idle tokens are rows of a. Returns whether c is the whole product. */
NOT_INLINED int skip_rows(Gemm g, float *panels, const char *is_idle) {
    for (Size j = 0; j < g.columns; j += packed_columns(g))
        for (Size k = 0; k < g.depth; k += DEPTH) {
            Gemm p = part(g, panels, k, j);
            pack(panels, from(g.b, k, j), p.depth, p.columns);
            for (Size first = 0, end = 0; first < g.rows; first = ++end) {
                while (end < g.rows && !is_idle[end]) end++;
                Gemm run = p;
                run.a = from(p.a, first, 0), run.c += first * g.down, run.rows = end - first;
                if (run.rows) all_strips(run);
            }
        }
    Size busy = 0;
    for (Size row = 0; row < g.rows; row++) {
        if (is_idle[row]) memset(g.c + row * g.down, 0, g.columns * sizeof(float));
        else busy = row;
    }
    return is_finite(g.c + busy * g.down, g.columns); /* Every element of b has gone into that row. */
}

INLINE void strips_of_kept(int rows, Gemm *p, const Size *kept) {
    float copy[TALLEST * DEPTH];
    for (; p->rows >= rows; p->rows -= rows, p->a = from(p->a, rows, 0), p->c += rows * p->down) {
        for (Size k = 0; k < p->depth; k++) memcpy(copy + k * rows, from(p->a, 0, kept[k]).at, rows * sizeof(float));
        strip(rows, p, (Matrix){copy, 1, rows});
    }
}

/* The idle tokens are columns of a, and so terms of each sum. The other terms stay in their groups of DEPTH. */
NOT_INLINED void skip_terms(Gemm g, float *panels, const char *is_idle) {
    for (Size j = 0; j < g.columns; j += packed_columns(g))
        for (Size k = 0; k < g.depth; k += DEPTH) {
            Gemm p = part(g, panels, k, j);
            Size kept[DEPTH], count = 0;
            for (Size term = 0; term < p.depth; term++)
                if (!is_idle[k + term]) kept[count++] = term;
            if (k && !count) continue;
            p.depth = count;
            for (Size term = 0; term < count; term++)
                for (Size i = 0; i < p.columns; i += LANES)
                    *place(panels, count, term, i) = load(from(g.b, k + kept[term], j + i).at, p.columns - i);
            strips_of_kept(6, &p, kept), strips_of_kept(2, &p, kept), strips_of_kept(1, &p, kept);
        }
}

/* Returns whether c is the whole product. */
INLINE int skip_terms_if_exact(Gemm g, float *panels, const char *is_idle) {
    for (Size term = 0; term < g.depth; term++)
        if (is_idle[term] && !is_finite(from(g.b, term, 0).at, g.columns)) return 0;
    unsigned before = _mm_getcsr();
    _mm_setcsr(before & ~_MM_EXCEPT_UNDERFLOW);
    skip_terms(g, panels, is_idle);
    unsigned after = _mm_getcsr();
    _mm_setcsr(before | after);
    return !(after & _MM_EXCEPT_UNDERFLOW);
}

/* Returns whether c is the whole product. If not, c may have been overwritten, which a beta of 0 allows. */
NOT_INLINED int multiply_without_zeros(Gemm g, float *panels) {
    static _Thread_local char flags[MOST_TOKENS];
    char *is_idle = flags;
    int are_rows = g.a.across == 1;
    Size tokens = are_rows ? g.rows : g.depth, idle = 0;
    if (g.b.across != 1 || tokens > MOST_TOKENS || _MM_GET_ROUNDING_MODE() != _MM_ROUND_NEAREST) return 0;
    for (Size t = 0; t < tokens; t++)
        idle += is_idle[t] = are_rows ? is_zero(from(g.a, t, 0).at, g.depth) : is_zero(from(g.a, 0, t).at, g.rows);
    if (ONE_IN * idle < tokens || idle == tokens) return 0;
    return are_rows ? skip_rows(g, panels, is_idle) : skip_terms_if_exact(g, panels, is_idle);
}

void MULTIPLY(Gemm gemm) {
    static _Thread_local _Alignas(64) float room[ROOM]; /* A job's thread may have a smaller stack than this. */
    /* Without `volatile`, the compiler asks the loader for the thread's address inside the loops that pack. */
    float *volatile panels = room;
    int may_skip = gemm.alpha == 1 && !gemm.beta && gemm.columns >= FEWEST_COLUMNS;
    if (!(may_skip && multiply_without_zeros(gemm, panels))) multiply_whole(gemm, panels);
}
