#pragma once

#include <string_view>

// The processor cannot touch a GPU's memory, so a copy of it would end the rank with SIGSEGV.

namespace landfall {

/// Whether NVIDIA's driver says that `address` is on a device. False for pinned and managed memory,
/// and in a program that has not loaded the driver.
bool is_device_memory(const void* address);

/// Follows an argument's name in an error.
inline constexpr std::string_view kOnDevice =
    "is in a GPU's device memory, which Landfall cannot use: pass a copy in host memory";

/// Throws Error(Code::invalid_argument) for device memory. The message names `call`, if there is
/// one.
void require_host_memory(const void* address, std::string_view argument,
                         std::string_view call = {});

}  // namespace landfall
