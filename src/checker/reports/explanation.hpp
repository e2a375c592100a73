#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "checker/records/recorded_run.hpp"

namespace skylease::checker {

/// Returns the admissions, demand, links, grants and outages of one user in order of time. With
/// `at`, in RFC 3339 or seconds from `run.start`, returns the events within 5 s of it and the state
/// at it. Throws InputError if the user does not exist or `at` is outside the recording.
nlohmann::ordered_json explain_user(const Recording& recording, UserId id,
                                    const std::optional<std::string>& at);

std::string render_explanation(const nlohmann::ordered_json& explanation);

}  // namespace skylease::checker
