/* The CPU's kernels for the integer gradient sum, and for seeding. The main one takes one pass over a float32 gradient, where
 * PyTorch's operations take five. All are optional: their callers give the same bits without them. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

#include "tensors.h"

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 11
#define FOR_EACH_PROCESSOR __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

#define HIGH 0x1.8p84
#define LOW 0x1.8p52
#define PIECE 128
#define LANES 4
#define AHEAD 1024
#define BRIEF (1 << 18) /* So few elements are not worth releasing the GIL for. */
#define INFINITE 0x7F800000

static inline uint64_t bits_of(double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

/* Without their sign, floats order as their bits do, and a NaN is the largest. */
static inline int32_t largest_bits(const float *values, Py_ssize_t count) {
    int32_t largest = 0;
    for (Py_ssize_t i = 0; i < count; i++) {
        int32_t bits;
        memcpy(&bits, &values[i], sizeof bits);
        bits &= 0x7FFFFFFF;
        largest = bits > largest ? bits : largest;
    }
    return largest;
}

/* One parameter's sum. `_Target` in fused.py mirrors this. */
typedef struct {
    uint64_t *elements;
    Py_ssize_t count;
    Py_ssize_t start; /* The place of the first element in its bucket. */
    uint64_t checksum; /* Of all that has been added, as gradient_sum.py defines it. */
    uint64_t gradients; /* How many `add_all` and `add_rows` have added. */
    uint64_t *dense_gradients; /* A counter of those in the bucket, or NULL. */
    float factor; /* A power of two. */
    int32_t largest; /* The bits of the largest magnitude so far, as a float. It is -1 until a gradient is added. */
} Target;

typedef double Doubles __attribute__((vector_size(LANES * sizeof(double))));
typedef uint64_t Integers __attribute__((vector_size(LANES * sizeof(uint64_t)), aligned(sizeof(uint64_t))));

/* Multiplying 64-bit integers is slow. So each lane keeps the total of its terms, and the total of its totals, as in
 * Fletcher's checksum. The second counts a term once for every turn until the end, from which its weight follows. */
typedef struct {
    Integers totals, totals_of_totals;
} Checksum;

/* One turn: adds round(values * factor) to LANES sums, with ties to even. What overflows here is garbage, but the
 * caller sees the largest magnitude and discards the sum. */
static inline void add_lanes(uint64_t *sums, const float *values, double factor, Checksum *checksum) {
    /* Before AVX-512 no vector instruction turns floats into 64-bit integers. But adding HIGH leaves the multiples
     * of 2^32 in a double's last bits, and adding LOW does the same for the rest. */
    Doubles scaled = (Doubles){values[0], values[1], values[2], values[3]} * factor;
    Doubles high = scaled + HIGH, low = scaled - (high - (HIGH + LOW));
    Integers terms = ((Integers)high << 32) + ((Integers)low - bits_of(LOW));
    *(Integers *)sums += terms;
    checksum->totals += terms;
    checksum->totals_of_totals += checksum->totals;
}

/* Adds round(values * factor) to the `count` sums from `first` on, and returns the bits of the largest magnitude.
 * Pieces that are all zeros, as most rows of an embedding's gradient are, are skipped. */
FOR_EACH_PROCESSOR
static int32_t add_pieces(Target *target, const float *values, Py_ssize_t first, Py_ssize_t count) {
    uint64_t *sums = target->elements + first;
    const double factor = target->factor;
    Checksum checksum = {{0}, {0}};
    int32_t largest = 0;
    Py_ssize_t done = 0;
    for (; done + PIECE <= count; done += PIECE) {
        /* The sums left the caches long ago, and the processor's own prefetching stops at the end of each page. */
        for (int i = 0; i < PIECE; i += 16) __builtin_prefetch(values + done + AHEAD + i, 0, 2);
        int32_t own = largest_bits(values + done, PIECE);
        if (!own) {
            checksum.totals_of_totals += PIECE / LANES * checksum.totals;
            continue;
        }
        for (int i = 0; i < PIECE; i += 2 * LANES) {
            __builtin_prefetch(sums + done + AHEAD + i, 1, 2);
            add_lanes(sums + done + i, values + done + i, factor, &checksum);
            add_lanes(sums + done + i + LANES, values + done + i + LANES, factor, &checksum);
        }
        largest = own > largest ? own : largest;
    }
    int32_t of_rest = largest_bits(values + done, count - done);
    for (; done + LANES <= count; done += LANES) add_lanes(sums + done, values + done, factor, &checksum);
    float last_values[LANES] = {0};
    uint64_t last_terms[LANES] = {0};
    for (int i = 0; done + i < count; i++) last_values[i] = values[done + i];
    add_lanes(last_terms, last_values, factor, &checksum);
    for (int i = 0; done + i < count; i++) sums[done + i] += last_terms[i];

    Py_ssize_t end = target->start + first + done + LANES;
    for (int i = 0; i < LANES; i++)
        target->checksum += checksum.totals[i] * (2 * (end + i) + 1) - 2 * LANES * checksum.totals_of_totals[i];
    return of_rest > largest ? of_rest : largest;
}

/* Is 0 only if `bits` are those of the float nearest to `total`, with ties to even. Only integer instructions decide, so
 * a fault in the processor's conversion cannot confirm itself. */
static inline uint64_t misrounding(int64_t total, uint64_t bits) {
    uint64_t sign = (uint64_t)total >> 63, magnitude = ((uint64_t)total ^ -sign) + sign;
    /* The float's exponent says where the leading 1 is. It is one place lower if the rounding has carried. */
    uint64_t zeros = (190 - (bits >> 23)) & 63;
    zeros = (zeros + 1 - (magnitude << zeros >> 63)) & 63;
    uint64_t aligned = magnitude << zeros, kept = aligned >> 40, dropped = aligned & 0xFFFFFFFFFF;
    uint64_t mantissa = kept + ((dropped + 0x7FFFFFFFFF + (kept & 1)) >> 40);
    uint64_t expected = (sign << 31) + ((189 - zeros) << 23) + mantissa; /* The leading 1 adds to the exponent. */
    uint64_t misaligned = ((aligned >> zeros) ^ magnitude) | (~aligned >> 63);
    return magnitude ? (expected ^ bits) | misaligned : bits;
}

FOR_EACH_PROCESSOR
static uint64_t checksum_with_rounding(const int64_t *totals, const uint32_t *rounded, Py_ssize_t count,
                                       Py_ssize_t place) {
    uint64_t checksum = 0, weight = 2 * place + 1;
    for (Py_ssize_t i = 0; i < count; i++, weight += 2)
        checksum += (uint64_t)totals[i] * weight + (misrounding(totals[i], rounded[i]) != 0);
    return checksum;
}

FOR_EACH_PROCESSOR
static int is_finite(const float *values, Py_ssize_t count) { return largest_bits(values, count) < INFINITE; }

static PyObject *add(PyObject *module, PyObject *arguments) {
    unsigned long long address, values;
    float magnitude;
    int32_t largest;
    if (!PyArg_ParseTuple(arguments, "KK", &address, &values)) return NULL;
    Target *target = (Target *)(uintptr_t)address;
    Py_BEGIN_ALLOW_THREADS
    largest = add_pieces(target, (const float *)(uintptr_t)values, 0, target->count);
    Py_END_ALLOW_THREADS
    memcpy(&magnitude, &largest, sizeof magnitude);
    return PyFloat_FromDouble(magnitude);
}

/* Notes a gradient whose largest magnitude has these bits, and returns whether it was finite. */
static int count_gradient(Target *target, int32_t largest) {
    target->gradients++;
    if (largest > target->largest) target->largest = largest;
    if (target->dense_gradients) ++*target->dense_gradients;
    return largest < INFINITE;
}

static PyObject *add_rows(PyObject *module, PyObject *arguments) {
    unsigned long long address, values_address, rows_address;
    Py_ssize_t count, width;
    if (!PyArg_ParseTuple(arguments, "KKKnn", &address, &values_address, &rows_address, &count, &width)) return NULL;
    Target *target = (Target *)(uintptr_t)address;
    const float *values = (const float *)(uintptr_t)values_address;
    const int64_t *rows = (const int64_t *)(uintptr_t)rows_address;
    for (Py_ssize_t i = 0; i < count; i++)
        if (rows[i] < 0 || (width && rows[i] >= target->count / width))
            return PyErr_Format(PyExc_IndexError, "the table has no such row");
    int32_t largest = 0;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; i < count; i++) {
        int32_t own = add_pieces(target, values + i * width, rows[i] * width, width);
        largest = own > largest ? own : largest;
    }
    Py_END_ALLOW_THREADS
    return PyBool_FromLong(count_gradient(target, largest));
}

/* Adds one pair of a `FusedSum` and a gradient. Appends the pair to `refused` or `not_finite`, if it is either. */
static int add_pair(PyObject *pair, PyObject *refused, PyObject *not_finite) {
    PyObject *total = PyTuple_GetItem(pair, 0), *gradient = PyTuple_GetItem(pair, 1);
    if (!total || !gradient) return -1;
    Target *target = (Target *)take_integer(PyObject_GetAttr(total, names[TARGET_ADDRESS]));
    Floats values = target ? floats_of(gradient) : (Floats){NULL};
    if (PyErr_Occurred()) return -1;
    if (!values.at || values.count != target->count) return PyList_Append(refused, pair);
    PyThreadState *released = values.count > BRIEF ? PyEval_SaveThread() : NULL;
    int finite = count_gradient(target, add_pieces(target, values.at, 0, values.count));
    if (released) PyEval_RestoreThread(released);
    return finite ? 0 : PyList_Append(not_finite, pair);
}

static PyObject *add_all(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    if (count != 3 || !PyList_Check(arguments[0])) return PyErr_Format(PyExc_TypeError, "add_all takes three lists");
    for (Py_ssize_t i = 0; i < PyList_Size(arguments[0]); i++)
        if (add_pair(PyList_GetItem(arguments[0], i), arguments[1], arguments[2])) return NULL;
    Py_RETURN_NONE;
}

static PyObject *float32_address(PyObject *module, PyObject *arguments) {
    PyObject *tensor;
    Py_ssize_t count;
    if (!PyArg_ParseTuple(arguments, "On", &tensor, &count)) return NULL;
    Floats values = floats_of(tensor);
    return PyErr_Occurred() ? NULL : PyLong_FromVoidPtr(values.count == count ? (void *)values.at : NULL);
}

static PyObject *is_known_finite(PyObject *module, PyObject *tensor) {
    Floats values = floats_of(tensor);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(values.at && is_finite(values.at, values.count));
}

static PyObject *checksum_of_totals(PyObject *module, PyObject *arguments) {
    unsigned long long totals, rounded, checksum;
    Py_ssize_t count, start;
    if (!PyArg_ParseTuple(arguments, "KKnn", &totals, &rounded, &count, &start)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    checksum = checksum_with_rounding((void *)(uintptr_t)totals, (void *)(uintptr_t)rounded, count, start);
    Py_END_ALLOW_THREADS
    return PyLong_FromUnsignedLongLong(checksum);
}

/* A total is rounded to float32 first, whichever type it is kept in. */
#define CONVERT(OUT, EXPRESSION)                                                        \
    for (Py_ssize_t i = 0; wide && i < count; i++) {                                    \
        double total = (float)((const int64_t *)totals)[i];                             \
        ((OUT *)out)[i] = EXPRESSION;                                                   \
    }                                                                                   \
    for (Py_ssize_t i = 0; !wide && i < count; i++) {                                   \
        double total = ((const float *)totals)[i];                                      \
        ((OUT *)out)[i] = EXPRESSION;                                                   \
    }

FOR_EACH_PROCESSOR
static void write_scaled(void *restrict out, const void *restrict totals, Py_ssize_t count, int wide, double scale) {
    CONVERT(float, total * scale)
}

FOR_EACH_PROCESSOR
static void write_squares(void *restrict out, const void *restrict totals, Py_ssize_t count, int wide) {
    CONVERT(double, total * total)
}

static PyObject *scale_totals(PyObject *module, PyObject *arguments) {
    unsigned long long out, totals;
    Py_ssize_t count;
    int wide;
    double scale;
    if (!PyArg_ParseTuple(arguments, "KKnpd", &out, &totals, &count, &wide, &scale)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    write_scaled((void *)(uintptr_t)out, (void *)(uintptr_t)totals, count, wide, scale);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *square_totals(PyObject *module, PyObject *arguments) {
    unsigned long long out, totals;
    Py_ssize_t count;
    int wide;
    if (!PyArg_ParseTuple(arguments, "KKnp", &out, &totals, &count, &wide)) return NULL;
    write_squares((void *)(uintptr_t)out, (void *)(uintptr_t)totals, count, wide);
    Py_RETURN_NONE;
}

/* The state of a Mersenne Twister as NumPy keeps it, and the recurrence that fills it from a seed. */
#define WORDS 624
typedef struct {
    uint32_t words[WORDS];
    int position;
} Twister;

static inline uint32_t next_word(uint32_t word, uint32_t index) { return 1812433253u * (word ^ (word >> 30)) + index; }

static PyObject *reseed_mt19937(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "reseed_mt19937 takes an address and a seed");
    Twister *state = PyLong_AsVoidPtr(arguments[0]);
    uint32_t word = (uint32_t)PyLong_AsUnsignedLongMask(arguments[1]);
    if (PyErr_Occurred()) return NULL;
    uint32_t *words = state->words;
    /* The first draw replaces every word, and the new ones do not follow the recurrence. */
    if (words[1] != next_word(words[0], 1) || words[2] != next_word(words[1], 2) || state->position != WORDS)
        Py_RETURN_FALSE;
    for (uint32_t i = 0; i < WORDS; i++) {
        words[i] = word;
        word = next_word(word, i + 1);
    }
    Py_RETURN_TRUE;
}

static PyMethodDef methods[] = {
    {"add", add, METH_VARARGS, NULL},
    {"add_all", (PyCFunction)add_all, METH_FASTCALL, NULL},
    {"add_rows", add_rows, METH_VARARGS, NULL},
    {"float32_address", float32_address, METH_VARARGS, NULL},
    {"is_known_finite", is_known_finite, METH_O, NULL},
    {"checksum_of_totals", checksum_of_totals, METH_VARARGS, NULL},
    {"scale_totals", scale_totals, METH_VARARGS, NULL},
    {"square_totals", square_totals, METH_VARARGS, NULL},
    {"reseed_mt19937", (PyCFunction)reseed_mt19937, METH_FASTCALL, NULL},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_fused", NULL, 0, methods};

PyMODINIT_FUNC PyInit__fused(void) { return look_up_names() ? NULL : PyModuleDef_Init(&definition); }
