#include "tests/simulation/simulated/fiber.h"

#include <sys/mman.h>

#include <vector>

#include "base/check.h"
#include "base/types.h"

// Each evaluates its argument only under that sanitizer.
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/common_interface_defs.h>
#define SW_IF_ASAN(expression) expression
#else
#define SW_IF_ASAN(expression)
#endif
#ifdef ABSL_HAVE_THREAD_SANITIZER
#include <sanitizer/tsan_interface.h>
#define SW_IF_TSAN(expression) expression
#else
#define SW_IF_TSAN(expression)
#endif

namespace sidewinder {
namespace {

constexpr size_t kStackSize = 512 * kKiB;
constexpr size_t kStackGuardSize = 64 * kKiB;

thread_local Fiber* resumed_fiber = nullptr;  // makecontext cannot pass a pointer.

}  // namespace

class Fiber::Stack {
 public:
  // A run starts hundreds of fibers, and mapping a stack for each would slow it down.
  static inline thread_local std::vector<std::unique_ptr<Stack>> free_stacks;

  Stack()
      : address_(mmap(nullptr, kStackSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK,
                      -1, 0)) {
    SW_CHECK(address_ != MAP_FAILED && mprotect(address_, kStackGuardSize, PROT_NONE) == 0);
  }
  ~Stack() { munmap(address_, kStackSize); }

  void* address() const { return address_; }

 private:
  void* const address_;
};

Fiber::Fiber(Task task) : task_(std::move(task)) {
  if (Stack::free_stacks.empty()) Stack::free_stacks.push_back(std::make_unique<Stack>());
  stack_ = std::move(Stack::free_stacks.back());
  Stack::free_stacks.pop_back();
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_->address(), .ss_size = kStackSize};
  makecontext(&context_, RunTask, 0);
  SW_IF_TSAN(tsan_fiber_ = __tsan_create_fiber(0));
}

Fiber::~Fiber() {
  SW_CHECK(is_finished_);
  SW_IF_TSAN(__tsan_destroy_fiber(tsan_fiber_));
  Stack::free_stacks.push_back(std::move(stack_));
}

void Fiber::RunTask() {
  Fiber& fiber = *resumed_fiber;
  SW_IF_ASAN(__sanitizer_finish_switch_fiber(nullptr, &fiber.resumer_stack_, &fiber.resumer_stack_size_));
  std::exchange(fiber.task_, nullptr)();
  fiber.is_finished_ = true;
  fiber.Suspend();
}

void Fiber::Resume() {
  SW_CHECK(!is_finished_);
  resumed_fiber = this;
  [[maybe_unused]] void* fake_stack = nullptr;
  SW_IF_ASAN(__sanitizer_start_switch_fiber(&fake_stack, stack_->address(), kStackSize));
  SW_IF_TSAN(tsan_resumer_ = __tsan_get_current_fiber());
  SW_IF_TSAN(__tsan_switch_to_fiber(tsan_fiber_, 0));
  swapcontext(&resumer_context_, &context_);
  SW_IF_ASAN(__sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr));
}

void Fiber::Suspend() {
  [[maybe_unused]] void* fake_stack = nullptr;
  SW_IF_ASAN(__sanitizer_start_switch_fiber(is_finished_ ? nullptr : &fake_stack, resumer_stack_,
                                            resumer_stack_size_));
  SW_IF_TSAN(__tsan_switch_to_fiber(tsan_resumer_, 0));
  swapcontext(&context_, &resumer_context_);
  SW_IF_ASAN(__sanitizer_finish_switch_fiber(fake_stack, &resumer_stack_, &resumer_stack_size_));
}

}  // namespace sidewinder
