// The answers to requests and releases. `random` draws the retry delay of a refusal.
#pragma once

#include "controller/ledger.hpp"
#include "core/random.hpp"
#include "protocol/answers.hpp"
#include "protocol/token.hpp"

namespace skylease::controller {

/// Returns the answer that the committed `entry` stands for, without a token.
Answer make_ledger_answer(const LedgerEntry& entry, Random& random);
/// Also signs a token. Only a leader may, because a follower can have missed a release.
Answer make_leader_answer(const LedgerEntry& entry, const TokenKey& key, Epoch epoch,
                          Random& random);

}  // namespace skylease::controller
