/* Reads a tensor through its public Python attributes, so that no kernel is built against one version of PyTorch. */

enum { DTYPE, LAYOUT, IS_CPU, IS_CONTIGUOUS, IS_NEG, NUMEL, DATA_PTR, TARGET_ADDRESS, NAMES };
static PyObject *names[NAMES], *tensor_type, *parameter_type, *float32, *strided;

/* Returns -1 if it has raised. */
static int look_up_names(void) {
    const char *texts[NAMES] = {"dtype",  "layout", "is_cpu",   "is_contiguous",
                                "is_neg", "numel",  "data_ptr", "target_address"};
    for (int i = 0; i < NAMES; i++)
        if (!(names[i] = PyUnicode_InternFromString(texts[i]))) return -1;
    PyObject *torch, *nn;
    if (!(torch = PyImport_ImportModule("torch"))) return -1;
    if (!(nn = PyImport_ImportModule("torch.nn"))) return -1;
    if (!(tensor_type = PyObject_GetAttrString(torch, "Tensor"))) return -1;
    if (!(parameter_type = PyObject_GetAttrString(nn, "Parameter"))) return -1;
    if (!(float32 = PyObject_GetAttrString(torch, "float32"))) return -1;
    return (strided = PyObject_GetAttrString(torch, "strided")) ? 0 : -1;
}

/* These two release a call's result. They give 0 if the call has raised. */
static int take_if(PyObject *result, PyObject *expected) {
    Py_XDECREF(result);
    return result == expected;
}

static Py_ssize_t take_integer(PyObject *result) {
    Py_ssize_t value = result ? (Py_ssize_t)PyLong_AsVoidPtr(result) : 0;
    Py_XDECREF(result);
    return value;
}

static PyObject *call(PyObject *tensor, int name) { return PyObject_CallMethodObjArgs(tensor, names[name], NULL); }

typedef struct {
    const float *at;
    Py_ssize_t count;
} Floats;

/* The values of a contiguous float32 tensor in host memory. For any other object, `at` is NULL. */
static Floats floats_of(PyObject *tensor) {
    PyObject *type = (PyObject *)Py_TYPE(tensor);
    Floats none = {NULL, 0};
    if (type != tensor_type && type != parameter_type) return none;
    if (!take_if(PyObject_GetAttr(tensor, names[DTYPE]), float32)) return none;
    if (!take_if(PyObject_GetAttr(tensor, names[LAYOUT]), strided)) return none;
    if (!take_if(PyObject_GetAttr(tensor, names[IS_CPU]), Py_True)) return none;
    if (!take_if(call(tensor, IS_CONTIGUOUS), Py_True) || !take_if(call(tensor, IS_NEG), Py_False)) return none;
    Py_ssize_t count = take_integer(call(tensor, NUMEL));
    return count ? (Floats){(const float *)take_integer(call(tensor, DATA_PTR)), count} : none;
}
