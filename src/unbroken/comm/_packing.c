/* Lossless bit-packing of int64 sums and of floats. packing.py describes the format, and can unpack it without this. */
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
#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "The format is little-endian."
#endif
/* Each helper is compiled into its caller, once for each processor and each element size. */
#define INLINE static inline __attribute__((always_inline))

#define BLOCK 64
#define LANES 4
#define HEADER 3
#define MASKED 0x80
#define AHEAD 2048

typedef uint64_t Row __attribute__((vector_size(8 * LANES), aligned(1), may_alias));
/* Buffers may lie at any address. */
typedef uint64_t u64 __attribute__((aligned(1), may_alias));
typedef uint32_t u32 __attribute__((aligned(1), may_alias));
typedef uint16_t u16 __attribute__((aligned(1), may_alias));

typedef struct {
    unsigned width, shift, base;
} Header;

INLINE size_t blocks_of(size_t count) { return (count + BLOCK - 1) / BLOCK; }
INLINE unsigned rows_of(unsigned count) { return (count + LANES - 1) / LANES; }
INLINE unsigned bit_length(uint64_t value) { return value ? 64 - __builtin_clzll(value) : 0; }
INLINE size_t stream_bytes(uint64_t bits) { return (bits / 64 + 2) * sizeof(Row); }

INLINE size_t room_for(size_t count, int size) {
    const size_t blocks = blocks_of(count);
    return (HEADER + 8) * blocks + stream_bytes(blocks * BLOCK / LANES * 8 * size);
}

/* With a table, compilers vectorise nonzero_mask. */
#define BIT(i) (1ull << (i))
#define BITS(i) BIT(i), BIT(i + 1), BIT(i + 2), BIT(i + 3), BIT(i + 4), BIT(i + 5), BIT(i + 6), BIT(i + 7)
static const uint64_t bit[BLOCK] = {BITS(0), BITS(8), BITS(16), BITS(24), BITS(32), BITS(40), BITS(48), BITS(56)};

INLINE uint32_t float_at(const uint8_t *values, int i, int size) {
    return size == 4 ? ((const u32 *)values)[i] : ((const u16 *)values)[i];
}

INLINE uint64_t nonzero_mask(const uint8_t *values, int size) {
    uint64_t mask = 0;
    for (int i = 0; i < BLOCK; i++) {
        uint64_t value = size == 8 ? ((const u64 *)values)[i] : float_at(values, i, size);
        mask |= bit[i] & -(uint64_t)(value != 0);
    }
    return mask;
}

INLINE Header code_integers(const u64 *restrict values, uint64_t *restrict codes, unsigned *zeros) {
    uint64_t any = 0, changes = 0, none = 0;
    for (int i = 0; i < BLOCK; i++) {
        any |= values[i];
        changes |= values[i] ^ (values[i] << 1); /* Its top bit is where the copies of the sign begin. */
        none += values[i] == 0;
    }
    *zeros = none;
    if (!any) return (Header){0, 0, 0};
    uint64_t shift = __builtin_ctzll(any), width = bit_length(changes) - shift, keep = ~0ull >> (64 - width);
    for (int i = 0; i < BLOCK; i++) codes[i] = (values[i] >> shift) & keep;
    return (Header){width, shift, 0};
}

INLINE Header code_floats(const uint8_t *restrict values, uint64_t *restrict codes, unsigned *zeros, int size) {
    const unsigned sign = 8 * size - 1, mantissa = sign - 8;
    const uint32_t magnitude = (1u << sign) - 1;
    uint32_t any = 0, least = ~0u, most = 0, none = 0;
    for (int i = 0; i < BLOCK; i++) {
        uint32_t value = float_at(values, i, size), zero = -(uint32_t)(value == 0), own = value & magnitude;
        any |= value;
        none -= zero;
        most = own > most ? own : most;
        least = (own | zero) < least ? own | zero : least;
    }
    *zeros = none;
    if (!any) return (Header){0, 0, 0};
    uint32_t base = least >> mantissa, floor = base << mantissa, shift = __builtin_ctz(any | 1u << mantissa);
    for (int i = 0; i < BLOCK; i++) {
        uint32_t value = float_at(values, i, size);
        codes[i] = ((value & magnitude) - floor) >> shift << 1 | value >> sign;
    }
    return (Header){bit_length((most - floor) >> shift) + 1, shift, base};
}

/* The masks grow down from the end of `out`, and are moved once it is known where the streams end. */
INLINE size_t pack_elements(const uint8_t *values, size_t count, uint8_t *out, int size) {
    const size_t blocks = blocks_of(count);
    uint8_t *header = out, *const streams = out + HEADER * blocks, last[8 * BLOCK] = {0};
    u64 *const top = (u64 *)(out + room_for(count, size)), *masks = top;
    uint64_t codes[BLOCK + LANES], position = 0;
    Row pending = {0};
    for (size_t start = 0; start < count; start += BLOCK, header += HEADER) {
        const uint8_t *block = values + start * size;
        for (int line = 0; line < size; line++) __builtin_prefetch(block + AHEAD + 64 * line);
        if (count - start < BLOCK) block = memcpy(last, block, (count - start) * size);
        unsigned zeros, kept = BLOCK;
        Header own =
            size == 8 ? code_integers((const u64 *)block, codes, &zeros) : code_floats(block, codes, &zeros, size);
        header[0] = own.width, header[1] = own.shift, header[2] = own.base;
        if (!own.width) continue;
        if (zeros >= (size == 8 ? LANES : 1)) { /* A float's code cannot say 0. */
            header[0] |= MASKED;
            kept = 0;
            for (uint64_t mask = *--masks = nonzero_mask(block, size); mask; mask &= mask - 1)
                codes[kept++] = codes[__builtin_ctzll(mask)];
            memset(codes + kept, 0, sizeof(Row));
        }
        for (unsigned row = 0; row < rows_of(kept); row++, position += own.width) {
            const Row code = ((const Row *)codes)[row];
            const uint64_t used = position % 64, unfinished = (used + own.width) / 64 - 1;
            ((Row *)streams)[position / 64] = pending |= code << used;
            pending = (pending & unfinished) | (code >> 1 >> (63 - used));
        }
    }
    ((Row *)streams)[position / 64] = pending;
    ((Row *)streams)[position / 64 + 1] = (Row){0};
    uint8_t *end = streams + stream_bytes(position);
    memmove(end, masks, 8 * (top - masks));
    return end + 8 * (top - masks) - out;
}

/* Once this has passed, unpack_elements stays within the buffer and shifts by no more than an element's bits. */
static int is_well_formed(const uint8_t *packed, size_t length, size_t count, unsigned size) {
    const size_t blocks = blocks_of(count);
    if (length < HEADER * blocks) return 0;
    size_t rest = length - HEADER * blocks;
    uint64_t position = 0;
    for (const uint8_t *header = packed; header < packed + HEADER * blocks; header += HEADER) {
        unsigned width = header[0] & ~MASKED, kept = BLOCK;
        if (width + header[1] > 8 * size) return 0;
        if (header[0] & MASKED) {
            if (rest < 8 || !width) return 0;
            rest -= 8;
            kept = __builtin_popcountll(*(const u64 *)(packed + HEADER * blocks + rest));
        }
        position += rows_of(kept) * width;
    }
    return rest == stream_bytes(position);
}

INLINE void decode_block(const uint64_t *restrict codes, Header own, uint64_t *restrict values, int size) {
    if (size == 8) {
        const uint64_t sign = 1ull << (own.width - 1), shift = own.shift;
        for (int i = 0; i < BLOCK; i++) values[i] = ((codes[i] ^ sign) - sign) << shift;
    } else {
        const uint64_t sign = 8 * size - 1, floor = own.base << (sign - 8), shift = own.shift;
        for (int i = 0; i < BLOCK; i++) values[i] = ((codes[i] >> 1 << shift) + floor) | codes[i] << sign;
    }
}

INLINE void store_block(const uint64_t *restrict values, const u64 *addend, uint8_t *out, size_t count, int size) {
    if (addend == (const u64 *)out)
        for (size_t i = 0; i < count; i++) ((u64 *)out)[i] += values[i];
    else if (addend)
        for (size_t i = 0; i < count; i++) ((u64 *)out)[i] = addend[i] + values[i];
    else if (size == 8)
        for (size_t i = 0; i < count; i++) ((u64 *)out)[i] = values[i];
    else if (size == 4)
        for (size_t i = 0; i < count; i++) ((u32 *)out)[i] = values[i];
    else
        for (size_t i = 0; i < count; i++) ((u16 *)out)[i] = values[i];
}

INLINE void unpack_elements(const uint8_t *packed, size_t length, const u64 *addend, uint8_t *out, size_t count,
                            int size) {
    const uint8_t *header = packed;
    const Row *const streams = (const Row *)(packed + HEADER * blocks_of(count));
    const u64 *masks = (const u64 *)(packed + length);
    uint64_t codes[BLOCK] = {0}, decoded[BLOCK], spread[BLOCK], position = 0;
    for (size_t start = 0; start < count; start += BLOCK, header += HEADER) {
        const Header own = {header[0] & ~MASKED, header[1], header[2]};
        const uint64_t mask = header[0] & MASKED ? *--masks : own.width ? ~0ull : 0, *values = decoded;
        for (int line = 0; line < size; line++) {
            __builtin_prefetch(out + start * size + AHEAD + 64 * line, 1);
            if (addend) __builtin_prefetch((const uint8_t *)(addend + start) + AHEAD + 64 * line);
        }
        if (mask) {
            const uint64_t keep = ~0ull >> (64 - own.width);
            for (unsigned row = 0; row < rows_of(__builtin_popcountll(mask)); row++, position += own.width) {
                const Row *words = streams + position / 64;
                const uint64_t used = position % 64;
                ((Row *)codes)[row] = (words[0] >> used | words[1] << 1 << (63 - used)) & keep;
            }
            decode_block(codes, own, decoded, size);
        }
        if (~mask) {
            values = memset(spread, 0, sizeof spread);
            for (uint64_t rest = mask, i = 0; rest; rest &= rest - 1) spread[__builtin_ctzll(rest)] = decoded[i++];
        }
        const u64 *added = addend ? addend + start : NULL;
        if (count - start >= BLOCK) store_block(values, added, out + start * size, BLOCK, size);
        else store_block(values, added, out + start * size, count - start, size);
    }
}

FOR_EACH_PROCESSOR
static size_t pack_any(const uint8_t *values, size_t count, uint8_t *out, int size) {
    if (size == 8) return pack_elements(values, count, out, 8);
    return size == 4 ? pack_elements(values, count, out, 4) : pack_elements(values, count, out, 2);
}

FOR_EACH_PROCESSOR
static void unpack_any(const uint8_t *packed, size_t length, const u64 *addend, uint8_t *out, size_t count, int size) {
    if (size == 8) unpack_elements(packed, length, addend, out, count, 8);
    else if (size == 4) unpack_elements(packed, length, NULL, out, count, 4);
    else unpack_elements(packed, length, NULL, out, count, 2);
}

static int holds_elements(const Py_buffer *buffer, int size) {
    return (size == 2 || size == 4 || size == 8) && buffer->len % size == 0;
}

static PyObject *pack(PyObject *module, PyObject *arguments) {
    Py_buffer values, out;
    int size;
    size_t length = 0;
    if (!PyArg_ParseTuple(arguments, "y*iw*", &values, &size, &out)) return NULL;
    if (holds_elements(&values, size) && (size_t)out.len >= room_for(values.len / size, size)) {
        Py_BEGIN_ALLOW_THREADS
        length = pack_any(values.buf, values.len / size, out.buf, size);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&out);
    if (!length) PyErr_SetString(PyExc_ValueError, "the element size is wrong, or the output is too short");
    return length ? PyLong_FromSize_t(length) : NULL;
}

static PyObject *unpack(PyObject *module, PyObject *arguments) {
    Py_buffer packed, out, addend;
    int size, well_formed = 0;
    if (!PyArg_ParseTuple(arguments, "y*iw*z*", &packed, &size, &out, &addend)) return NULL;
    int matching = holds_elements(&out, size) && (!addend.buf || (size == 8 && addend.len == out.len));
    if (matching) {
        Py_BEGIN_ALLOW_THREADS
        well_formed = is_well_formed(packed.buf, packed.len, out.len / size, size);
        if (well_formed) unpack_any(packed.buf, packed.len, addend.buf, out.buf, out.len / size, size);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&packed);
    PyBuffer_Release(&out);
    PyBuffer_Release(&addend);
    if (!matching) PyErr_SetString(PyExc_ValueError, "the element size or the addend does not match the output");
    return matching ? PyBool_FromLong(well_formed) : NULL;
}

static PyMethodDef methods[] = {{"pack", pack, METH_VARARGS, NULL}, {"unpack", unpack, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_packing", NULL, 0, methods};

PyMODINIT_FUNC PyInit__packing(void) { return PyModuleDef_Init(&definition); }
