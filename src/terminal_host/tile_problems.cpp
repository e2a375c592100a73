#include "terminal_host/tile_problems.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace skylease::terminal_host {
namespace {

/// Keeps an answer within one message of the control channel.
constexpr std::size_t max_problems_per_host = 1000;

class ProblemCounter {
 public:
  void add_problem(const wire::TileProblem& problem) {
    const auto [entry, is_new] =
        totals_.try_emplace({problem.tile(), problem.problem(), problem.reason()}, problem);
    if (!is_new) entry->second.set_user_count(entry->second.user_count() + problem.user_count());
  }

  wire::TileProblems get_worst_problems(std::size_t max_count) const {
    std::vector<const wire::TileProblem*> sorted;
    sorted.reserve(totals_.size());
    for (const auto& [key, problem] : totals_) sorted.push_back(&problem);
    const std::span worst = std::span(sorted).first(std::min(max_count, sorted.size()));
    std::ranges::partial_sort(
        sorted, sorted.begin() + std::ssize(worst), {}, [](const wire::TileProblem* problem) {
          return std::tuple(!problem->is_admitted(), -std::int64_t{problem->user_count()},
                            problem->example_user());
        });
    wire::TileProblems problems;
    for (const wire::TileProblem* problem : worst) *problems.add_entries() = *problem;
    return problems;
  }

 private:
  boost::unordered_flat_map<std::tuple<std::uint32_t, std::string, std::uint32_t>,
                            wire::TileProblem>
      totals_;
};

/// Returns null for a terminal without a problem.
const char* find_problem_name(const terminal::Terminal& terminal) {
  if (!terminal.is_active()) return nullptr;
  if (!terminal.is_admitted())
    return terminal.admission.last_answer_refused ? "refused" : "unanswered";
  if (terminal.minimum_served || terminal.admission.terms.min_rate_bps == 0) return nullptr;
  return terminal.admission.suspended ? "suspended" : "unserved";
}

}  // namespace

wire::TileProblems find_tile_problems(const terminal::TerminalGroup& terminals,
                                      terminal::Radio& radio) {
  ProblemCounter counter;
  wire::TileProblem problem;
  problem.set_user_count(1);
  for (const terminal::Terminal& terminal : terminals.get_terminals()) {
    const char* const name = find_problem_name(terminal);
    if (name == nullptr) continue;
    problem.set_problem(name);
    problem.set_tile(to_index(radio.get_observation(terminal.user).tile));
    problem.set_reason(problem.problem() == "refused" ? to_index(terminal.admission.reason) : 0);
    problem.set_example_user(to_index(terminal.user));
    problem.set_is_admitted(terminal.is_admitted());
    counter.add_problem(problem);
  }
  return counter.get_worst_problems(max_problems_per_host);
}

wire::TileProblems merge_tile_problems(const wire::TileProblems& problems, std::size_t max_count) {
  ProblemCounter counter;
  for (const wire::TileProblem& problem : problems.entries()) counter.add_problem(problem);
  return counter.get_worst_problems(max_count);
}

}  // namespace skylease::terminal_host
