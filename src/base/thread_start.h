#pragma once

#include <pthread.h>

#include <memory>
#include <string>
#include <system_error>

#include "absl/functional/any_invocable.h"
#include "absl/functional/function_ref.h"
#include "absl/status/status.h"

namespace sidewinder {

// Calls `start_thread`. Returns ResourceExhausted if it throws because the process is at its task limit.
inline absl::Status TryStartThread(absl::FunctionRef<void()> start_thread) {
  try {
    start_thread();
    return absl::OkStatus();
  } catch (const std::system_error& error) {
    return absl::ResourceExhaustedError(std::string("cannot start a thread: ") + error.what());
  }
}

// Use this for a thread that can end at once. glibc's pthread_detach reads the thread's stack after it has
// let the thread free that stack, so std::thread::detach can crash. See journal/bugs/host/detach-crash.md.
inline absl::Status TryStartDetachedThread(absl::AnyInvocable<void()> task) {
  using ThreadTask = absl::AnyInvocable<void()>;
  auto* const argument = new ThreadTask(std::move(task));
  const auto run_task = [](void* pointer) -> void* {
    (*std::unique_ptr<ThreadTask>(static_cast<ThreadTask*>(pointer)))();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_t thread;
  const int error_number = pthread_create(&thread, &attributes, run_task, argument);
  pthread_attr_destroy(&attributes);
  if (error_number == 0) return absl::OkStatus();
  delete argument;
  return absl::ResourceExhaustedError("cannot start a thread: " +
                                      std::generic_category().message(error_number));
}

}  // namespace sidewinder
