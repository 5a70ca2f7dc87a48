#pragma once

#include <string_view>

namespace landfall {

/// `landfall run` has been told this cause and will print one itself, so print_failure need not.
void note_reported(std::string_view cause);

}  // namespace landfall
