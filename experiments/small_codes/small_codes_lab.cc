// Measures the product's scan against 8-, 4- and 2-bit codes, with probing and in a full scan.
#include "absl/strings/str_format.h"
#include "dealing/rig.h"
#include "dealing/workload.h"
#include "index/search.h"
#include "small_codes/small_replica.h"

namespace genpin {
namespace {

struct Flags {
  Workload workload;
  std::vector<float> margins{2};
  std::optional<uint32_t> lost;
  bool full = false;
  bool from_file = false;
  int repeats = 1;
};

class Lab {
 public:
  explicit Lab(const Flags& flags)
      : flags_(flags),
        users_(flags.workload.Users(false)),
        index_(flags.workload.index),
        probing_{users_, flags.workload.Settings(), flags.workload.batch, flags.lost},
        exact_(MeasureProduct(probing_.Exact())) {}

  // The product takes its turn on each shard too, so that both meet the same load on the machine.
  void ShowCoding(Coding coding) const {
    std::vector<Scenario> scenarios;
    std::vector<Rescoring> rescorings;
    for (const bool from_file : {false, true}) {
      if (from_file && !flags_.from_file) continue;
      for (const float margin : flags_.margins) {
        rescorings.push_back({margin, from_file});
        pb::SearchSettings& settings = scenarios.emplace_back(probing_).settings;
        if (flags_.full) settings.set_depth(kEveryList);
        if (from_file) settings.set_precise(true);
      }
    }
    scenarios.push_back(probing_);
    const auto results = Measure(
        index_.shared_table(), index_.table().shards(), scenarios,
        [&](size_t shard, Arena& arena) -> Replica {
          const auto small = std::make_shared<SmallShard>(index_, shard, coding, arena);
          return [&rescorings, small](size_t scenario, std::string_view request, std::string& reply) {
            thread_local ScanPass product;
            return scenario < rescorings.size() ? small->Scan(rescorings[scenario], request, reply)
                                                : product.Run(small->file, {&request, 1}, {&reply, 1});
          };
        });
    const Measured& product = results.back();
    Show("product", index_.table().head_width[0] + kRowBytes + sizeof(ItemTag), product, product);
    for (size_t i = 0; const auto [margin, from_file] : rescorings) {
      Show(absl::StrFormat("%d bits%s, margin %.1f%s", coding.bits, coding.lookup ? " by lookup" : "", margin,
                           from_file ? ", from file" : ""),
           coding.block_bytes() / kBlockSize + sizeof(float) + sizeof(ItemTag) + (from_file ? 0 : kRowBytes),
           results[i++], product);
    }
  }

 private:
  static constexpr size_t kRowBytes = kDim * 3 / 2;

  Measured MeasureProduct(const Scenario& scenario) const {
    return Measure(index_.shared_table(), index_.table().shards(), {&scenario, 1},
                   [&](size_t shard, Arena& arena) {
                     return ProductReplica(index_.Assemble(index_.AsBuilt(shard), arena));
                   })[0];
  }

  void Show(std::string_view name, size_t item_bytes, const Measured& measured,
            const Measured& product) const {
    const Recall recall = Judge(measured, exact_);
    absl::PrintF(
        "%-40s replicas %.0f us (%.2fx), gateway %.0f us, scanned %.1f%%, re-scored %.0f, second rounds "
        "%.1f%%, "
        "recall %.4f, worst %.3f, %d bytes an item\n",
        name, measured.replica_us, measured.replica_us / product.replica_us, measured.gateway_us,
        100 * measured.scanned / index_.items(), measured.candidates, 100 * measured.second_rounds,
        recall.mean, recall.worst, item_bytes);
  }

  const Flags& flags_;
  std::vector<float> users_;
  MappedIndex index_;
  Scenario probing_;
  Measured exact_;
};

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::Flags flags;
  CLI::App app("Compares the product's scan with small codes, on an index of 128 dimensions.");
  flags.workload.AddFlags(app);
  app.add_option("--margins", flags.margins, "Standard deviations of a code's error to allow for");
  app.add_option("--lost", flags.lost, "Leave this shard out");
  app.add_flag("--full", flags.full, "Small codes scan every list");
  app.add_flag("--from-file", flags.from_file, "Also try re-scoring from the float32 file alone");
  app.add_option("--repeats", flags.repeats)->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  const genpin::Lab lab(flags);
  for (int i = 0; i < flags.repeats; ++i) {
    for (const genpin::Coding coding : {genpin::Coding{8}, {4}, {2}, {2, true}}) lab.ShowCoding(coding);
  }
}
