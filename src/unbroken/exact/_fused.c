/* One pass over a float32 gradient on the CPU, where PyTorch's operations take five.
 * It is optional: summation.py gives the same bits without it. */
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 11
#define FOR_EACH_PROCESSOR __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

#define HIGH 0x1.8p84
#define LOW 0x1.8p52
#define PIECE 128
#define AHEAD 1024

static inline uint64_t bits_of(double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

FOR_EACH_PROCESSOR
static uint32_t add_rounded(uint64_t *restrict cells, const float *restrict values, Py_ssize_t count, float scale,
                            uint32_t largest) {
    /* Without their sign, floats order as their bits do, and a NaN is above all. */
    for (Py_ssize_t i = 0; i < count; i++) {
        uint32_t bits;
        memcpy(&bits, &values[i], sizeof bits);
        bits &= 0x7FFFFFFF;
        largest = bits > largest ? bits : largest;
        /* Before AVX-512 no vector instruction turns floats into 64-bit integers. But adding HIGH leaves the multiples
         * of 2^32 in a double's last bits, and adding LOW does the same for the rest, rounded with ties to even. */
        double scaled = values[i] * scale, high = scaled + HIGH, low = (scaled - (high - HIGH)) + LOW;
        /* What overflows here is garbage, but the caller sees it in the result and discards the sum. */
        cells[i] += (bits_of(high) << 32) + (bits_of(low) - bits_of(LOW));
    }
    return largest;
}

/* The cells left the caches long ago, and the processor's own fetching ahead stops at the end of each page. */
static float add_ahead(uint64_t *cells, const float *values, Py_ssize_t count, float scale) {
    uint32_t largest = 0;
    for (Py_ssize_t start = 0; start < count; start += PIECE) {
        for (Py_ssize_t i = start + AHEAD; i < start + AHEAD + PIECE && i < count; i += 8) {
            __builtin_prefetch(cells + i, 1, 2);
            if (i % 16 == 0) __builtin_prefetch(values + i, 0, 2);
        }
        Py_ssize_t length = count - start < PIECE ? count - start : PIECE;
        largest = add_rounded(cells + start, values + start, length, scale, largest);
    }
    float magnitude;
    memcpy(&magnitude, &largest, sizeof magnitude);
    return magnitude;
}

static PyObject *add(PyObject *module, PyObject *arguments) {
    Py_buffer cells, values;
    float scale, magnitude = 0;
    if (!PyArg_ParseTuple(arguments, "w*y*f", &cells, &values, &scale)) return NULL;
    int matching = cells.len == 2 * values.len;
    if (matching) {
        Py_BEGIN_ALLOW_THREADS
        magnitude = add_ahead(cells.buf, values.buf, values.len / sizeof(float), scale);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&cells);
    PyBuffer_Release(&values);
    if (!matching) PyErr_SetString(PyExc_ValueError, "there must be one cell for each value");
    return matching ? PyFloat_FromDouble(magnitude) : NULL;
}

static PyMethodDef methods[] = {{"add", add, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_fused", NULL, 0, methods};

PyMODINIT_FUNC PyInit__fused(void) { return PyModuleDef_Init(&definition); }
