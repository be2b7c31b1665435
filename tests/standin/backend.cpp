// A back end for PyTorch that computes with the CPU's kernels, and fails where CUDA would. See __init__.py.
#include <ATen/ATen.h>
#include <ATen/CPUGeneratorImpl.h>
#include <ATen/autocast_mode.h>
#include <ATen/core/dispatch/Dispatcher.h>
#include <ATen/detail/PrivateUse1HooksInterface.h>
#include <c10/core/impl/DeviceGuardImplInterface.h>
#include <fcntl.h>
#include <torch/library.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <set>
#include <unordered_map>

extern "C" int cuInit(unsigned);
extern "C" int cuDeviceGet(int*, int);

namespace {
using c10::DispatchKey;
constexpr auto TYPE = c10::DeviceType::PrivateUse1;
const c10::Device DEVICE(TYPE, 0);
// Added to every address, so that code which reads a `data_ptr()` on the host crashes.
constexpr uintptr_t FAR = 1ull << 60;
pid_t started_in = 0;
int gpu = -1;
std::atomic<bool> is_spoilt, is_hung;
std::atomic<int64_t> bytes_to_host;
thread_local bool may_wait = true;

void start() {
  if (!started_in) {
    int file = open("/dev/null", O_RDWR);  // A driver opens its device files for writing.
    TORCH_CHECK(file >= 0, "The stand-in's driver cannot open its device file");
    close(file);
    TORCH_CHECK(!cuInit(0) && !cuDeviceGet(&gpu, 0), "No stand-in is visible");
    started_in = getpid();
  }
  TORCH_CHECK(started_in == getpid(), "Cannot re-initialize the stand-in in a forked subprocess");
  TORCH_CHECK(!is_spoilt, "stand-in error: an illegal memory access was encountered");
}

// An asynchronous copy to the host leaves junk there until the host waits for it.
std::mutex copying;
std::deque<std::pair<at::Tensor, at::Tensor>> unfinished;
int64_t finished = 0;

int64_t finish_copies(int64_t count) {  // Returns how many have been queued.
  std::lock_guard<std::mutex> lock(copying);
  at::AutoDispatchBelowADInplaceOrView below;
  for (; finished < count && !unfinished.empty(); finished++, unfinished.pop_front())
    unfinished.front().first.copy_(unfinished.front().second);
  return finished + unfinished.size();
}

void waits(const std::string& what) {
  TORCH_CHECK(may_wait, "The host waits for the device: ", what);
  while (is_hung) usleep(100);  // Like CUDA's waits, this one uses the processor.
  finish_copies(INT64_MAX);
}

c10::DataPtr shifted(const c10::Storage& owner, uintptr_t by, c10::Device device) {
  auto address = reinterpret_cast<uintptr_t>(owner.data());
  auto free = [](void* kept) { delete static_cast<c10::Storage*>(kept); };
  return {reinterpret_cast<void*>(address ? address + by : 0), new c10::Storage(owner), free, device};
}

struct Allocator : c10::Allocator {
  c10::DataPtr allocate(size_t size) override {
    start();
    return shifted(c10::Storage({}, size, c10::GetAllocator(c10::kCPU)), FAR, DEVICE);
  }
  void copy_data(void* to, const void* from, size_t size) const override {
    memcpy(static_cast<char*>(to) - FAR, static_cast<const char*>(from) - FAR, size);
  }
} allocator;

at::Tensor over(c10::Storage storage, const at::Tensor& like, DispatchKey key) {
  auto made = at::detail::make_tensor<c10::TensorImpl>(std::move(storage), c10::DispatchKeySet(key), like.dtype());
  made.unsafeGetTensorImpl()->set_sizes_and_strides(like.sizes(), like.strides(), like.storage_offset());
  made._set_conj(like.is_conj());
  made._set_neg(like.is_neg());
  return made;
}

// One operation's tensors, each with its twin on the host.
struct Twins {
  std::unordered_map<c10::StorageImpl*, c10::Storage> host_storage, device_storage;
  std::vector<std::pair<at::Tensor, at::Tensor>> tensors;

  c10::Storage host(const c10::Storage& storage) {
    auto& twin = host_storage[storage.unsafeGetStorageImpl()];
    if (!twin) {
      storage.mutable_data();  // This ends any copy-on-write, which hides the context.
      twin = *static_cast<c10::Storage*>(storage.data_ptr().get_context());
      device_storage[twin.unsafeGetStorageImpl()] = storage;
    }
    return twin;
  }
  at::Tensor host(const at::Tensor& tensor) {
    for (auto& [own, twin] : tensors)
      if (own.is_same(tensor)) return twin;
    return tensors.emplace_back(tensor, over(host(tensor.storage()), tensor, DispatchKey::CPU)).second;
  }
  c10::Storage device(const c10::Storage& storage) {
    auto& twin = device_storage[storage.unsafeGetStorageImpl()];
    if (!twin) twin = c10::Storage({}, storage.nbytes(), shifted(storage, FAR, DEVICE), &allocator, true);
    if (twin.nbytes() != storage.nbytes()) {  // The operation has resized it.
      twin.set_data_ptr_noswap(shifted(storage, FAR, DEVICE));
      twin.set_nbytes(storage.nbytes());
    }
    return twin;
  }
  at::Tensor device(const at::Tensor& tensor) {
    for (auto& [own, twin] : tensors)
      if (twin.is_same(tensor)) return own;
    return tensor.defined() ? over(device(tensor.storage()), tensor, DispatchKey::PrivateUse1) : tensor;
  }
  void write_back() {
    for (auto& [own, twin] : tensors) {
      auto storage = device(twin.storage());
      if (storage.is_alias_of(own.storage()) && own.sizes() == twin.sizes() && own.strides() == twin.strides() &&
          own.storage_offset() == twin.storage_offset())
        continue;
      own.unsafeGetTensorImpl()->set_storage_keep_dtype(storage);
      own.unsafeGetTensorImpl()->set_sizes_and_strides(twin.sizes(), twin.strides(), twin.storage_offset());
    }
  }
};

at::Generator& generator() {
  static auto own = at::detail::createCPUGenerator(getpid());
  return own;
}

struct OwnGenerator {  // While it lives, the CPU's kernels draw from the stand-in's generator.
  OwnGenerator() { swap(); }
  ~OwnGenerator() { swap(); }
  static void swap() {
    at::Generator host = at::detail::getDefaultCPUGenerator();
    auto state = host.get_state();
    host.set_state(generator().get_state());
    generator().set_state(state);
  }
};

template <class F>
c10::IValue map_tensors(const c10::IValue& value, F function) {
  if (value.isTensor()) return function(value.toTensor());
  if (!value.isTensorList() && !value.isOptionalTensorList()) return value;
  auto list = value.toList().copy();
  for (size_t i = 0; i < list.size(); i++) list.set(i, map_tensors(list.get(i), function));
  return list;
}

void run_on_host(const c10::OperatorHandle& op, torch::jit::Stack* stack) {
  static const std::set<std::string> waiting = {"aten::_local_scalar_dense", "aten::nonzero", "aten::equal",
      "aten::masked_select", "aten::_unique2", "aten::unique_consecutive", "aten::unique_dim", "aten::bincount"};
  start();
  const auto& schema = op.schema();
  if (waiting.count(schema.name())) waits(schema.name());
  Twins twins;
  for (size_t i = 0, count = schema.arguments().size(); i < count; i++) {
    auto& value = (*stack)[stack->size() - count + i];
    const auto& argument = schema.arguments()[i];
    bool is_index = value.isOptionalTensorList(), is_written = argument.alias_info() && argument.alias_info()->isWrite();
    TORCH_CHECK(!value.isGenerator(), "Expected a 'standin' device type for generator but found 'cpu'");
    if (value.isDevice()) value = c10::Device(c10::kCPU);
    if (value.isStorage()) value = twins.host(value.toStorage());
    value = map_tensors(value, [&](const at::Tensor& tensor) {
      if (!tensor.defined()) return tensor;
      if (is_index && (tensor.is_cpu() || tensor.scalar_type() == at::kBool)) waits("an index");
      if (!tensor.is_cpu()) return twins.host(tensor);
      TORCH_CHECK(is_index || (!tensor.dim() && !is_written), "Expected all tensors to be on the same device, but `",
                  argument.name(), "` of ", schema.name(), " is on the cpu");
      return tensor;
    });
  }
  try {
    std::optional<OwnGenerator> drawing;
    if (op.hasTag(at::Tag::nondeterministic_seeded)) drawing.emplace();
    at::AutoDispatchBelowADInplaceOrView below;
    c10::impl::ExcludeDispatchKeyGuard no_autocast(c10::autocast_dispatch_keyset);
    op.redispatchBoxed(c10::DispatchKeySet(DispatchKey::CPU), stack);
  } catch (const c10::Error& error) {
    TORCH_CHECK_WITH(OutOfMemoryError, !strstr(error.what(), "can't allocate memory"), "stand-in out of memory");
    throw;
  }
  twins.write_back();
  for (size_t i = stack->size() - schema.returns().size(); i < stack->size(); i++)
    (*stack)[i] = map_tensors((*stack)[i], [&](const at::Tensor& tensor) { return twins.device(tensor); });
}

at::Tensor copy_from(const at::Tensor& from, const at::Tensor& to, bool non_blocking) {
  start();
  if (from.is_cpu() != to.is_cpu() && !non_blocking) waits("a copy");
  Twins twins;
  at::AutoDispatchBelowADInplaceOrView below;
  if (to.is_cpu()) bytes_to_host += to.nbytes();
  if (to.is_cpu() && non_blocking) {
    std::lock_guard<std::mutex> lock(copying);
    unfinished.emplace_back(to, twins.host(from).clone());
    return to.fill_(77);
  }
  (to.is_cpu() ? to : twins.host(to)).copy_(from.is_cpu() ? from : twins.host(from));
  return to;
}

at::Tensor on_host(const at::Tensor& tensor) { return Twins().host(tensor); }

struct Guard : c10::impl::DeviceGuardImplInterface {
  c10::DeviceType type() const override { return TYPE; }
  c10::Device exchangeDevice(c10::Device) const override { return DEVICE; }
  c10::Device getDevice() const override { return DEVICE; }
  void setDevice(c10::Device) const override {}
  void uncheckedSetDevice(c10::Device) const noexcept override {}
  c10::Stream getStream(c10::Device) const noexcept override { return c10::Stream(c10::Stream::DEFAULT, DEVICE); }
  c10::Stream getDefaultStream(c10::Device d) const override { return getStream(d); }
  c10::Stream exchangeStream(c10::Stream) const noexcept override { return getStream(DEVICE); }
  c10::DeviceIndex deviceCount() const noexcept override { return 1; }
  void record(void**, const c10::Stream&, const c10::DeviceIndex, const c10::EventFlag) const override {}
  void block(void*, const c10::Stream&) const override {}
  bool queryEvent(void*) const override { return true; }
};
C10_REGISTER_GUARD_IMPL(PrivateUse1, Guard);

struct Hooks : at::PrivateUse1HooksInterface {
  bool hasPrimaryContext(c10::DeviceIndex) const override { return started_in; }
  bool isBuilt() const override { return true; }
  bool isAvailable() const override { return true; }
  bool isPinnedPtr(const void*) const override { return false; }
  at::Allocator* getPinnedMemoryAllocator() const override { return start(), c10::GetAllocator(c10::kCPU); }
};
}  // namespace

TORCH_LIBRARY(standin, m) {
  c10::SetAllocator(TYPE, &allocator);
  at::RegisterPrivateUse1HooksInterface(new Hooks);
  m.def("seed(int value) -> ()", [](int64_t value) { generator().set_current_seed(value); });
  m.def("get_state() -> Tensor", [] { return generator().get_state(); });
  m.def("set_state(Tensor state) -> ()", [](const at::Tensor& state) { generator().set_state(state); });
  m.def("allow_waits(bool on) -> ()", [](bool on) { may_wait = on; });
  m.def("wait(int copies) -> ()", [](int64_t copies) {
    start();
    TORCH_CHECK(may_wait, "The host waits for the device: an event");
    finish_copies(copies);
  });
  m.def("spoil() -> ()", [] { is_spoilt = true; });
  m.def("hang() -> ()", [] { is_hung = true; });
  m.def("is_hung() -> bool", []() -> bool { return is_hung; });
  m.def("gpu() -> int", []() -> int64_t { return start(), gpu; });
  m.def("bytes_to_host() -> int", []() -> int64_t { return bytes_to_host; });
  m.def("start() -> ()", start);
  m.def("queued_copies() -> int", [] { return finish_copies(0); });
  m.def("started_in() -> int", []() -> int64_t { return started_in; });
  m.def("on_host(Tensor tensor) -> Tensor", on_host);
}

TORCH_LIBRARY_IMPL(_, PrivateUse1, m) { m.fallback(torch::CppFunction::makeFromBoxedFunction<&run_on_host>()); }

TORCH_LIBRARY_IMPL(aten, PrivateUse1, m) {
  m.impl("_copy_from", copy_from);
  for (auto name : {"convolution", "convolution_backward", "native_layer_norm", "native_group_norm"})
    m.impl(name, torch::CppFunction::makeFromBoxedFunction<&run_on_host>());
}

// PyTorch would resolve such a view for `_copy_from` with another copy, and so on for ever.
TORCH_LIBRARY_IMPL(aten, Conjugate, m) { m.impl("_copy_from", torch::CppFunction::makeFallthrough()); }
TORCH_LIBRARY_IMPL(aten, Negative, m) { m.impl("_copy_from", torch::CppFunction::makeFallthrough()); }

TORCH_LIBRARY_IMPL(_, AutocastPrivateUse1, m) { m.fallback(torch::CppFunction::makeFallthrough()); }

TORCH_LIBRARY_IMPL(aten, AutocastPrivateUse1, m) {  // CUDA's lists.
  using namespace at;
#define LOWER(...) KERNEL_PRIVATEUSEONE(__VA_ARGS__, lower_precision_fp)
#define WIDE(...) KERNEL_PRIVATEUSEONE(__VA_ARGS__, fp32)
#define WIDE_RESULT(...) KERNEL_PRIVATEUSEONE(__VA_ARGS__, fp32_set_opt_dtype)
  AT_FORALL_LOWER_PRECISION_FP(LOWER)
  AT_FORALL_FP32(WIDE)
  AT_FORALL_FP32_SET_OPT_DTYPE(WIDE_RESULT)
}
