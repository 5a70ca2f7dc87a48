#pragma once

#include <functional>

namespace landfall {

/// Runs `call`, and abandons it if it follows a null pointer. Says whether it did. No destructor
/// runs then, so it is for a call into C. Any other SIGSEGV goes to the program's own handler.
bool faults_on_null(const std::function<void()>& call);

}  // namespace landfall
