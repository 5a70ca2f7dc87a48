#pragma once

#include "landfall/job.hpp"
#include "runtime/session.hpp"

namespace landfall {

/// Ends the job if `work` throws, since a buffer may be gone, and only a restart writes it again.
/// `subject` begins the reason.
void keep_output(Job& job, Session& session, const char* subject,
                 const std::function<void()>& work);
/// As the job leaves, so that lost output fails it.
void finish_output(Job& job, Session& session);

}  // namespace landfall
