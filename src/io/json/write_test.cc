#include "io/json/write.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

#include "google/protobuf/json/json.h"

namespace genpin {
namespace {

TEST(ResponseJson, ProtobufReadsBackEveryFieldExactly) {
  v1::CandidatesResponse response;
  response.set_generation(UINT64_MAX);
  response.set_tag(1);
  response.set_position(4);
  response.mutable_currency()->set_current_ms(3);
  response.mutable_currency()->set_takedown_version(2);
  response.mutable_currency()->set_routes_version(4);
  response.mutable_currency()->set_canary(5);
  response.set_model("exp");
  response.set_cluster_id("00ab");
  response.set_training_run("\"ä\\\n");
  response.add_applied_fields(12);
  response.add_vector_index(15);
  response.add_source_index(7);
  response.add_item_vectors(0.5F);
  response.mutable_explanation()->set_reason(v1::Explanation::CAPPED);
  response.mutable_timing()->add_steps()->set_name("plan");
  response.add_attributes()->set_name("none");
  v1::CandidatesResponse::AttributeColumn& column = *response.add_attributes();
  column.set_name("\"");
  column.add_values();
  column.add_values()->add_ints(INT64_MIN);
  column.add_values()->set_list(true);
  for (const char* text : {"de", "\"ä\\\n", ""}) column.mutable_values(2)->add_strings(text);
  for (const double number : {0.1, -HUGE_VAL, 1e300, 1.7e9}) column.add_values()->add_floats(number);
  response.set_partial(true);
  response.add_missing_shards(63);
  response.add_item_ids(INT64_MIN);
  for (const float special : {INFINITY, -INFINITY, NAN, 0.0F, -0.0F, 1e-45F, 0.125F, 0.12500001F, 0.99999994F,
                              0x1p-13F, -0.12499999F, 100.F, 99999992.F, 1e8F})
    response.add_user_vector(special);
  std::mt19937_64 random(1);
  for (int i = 0; i < 2000; ++i) {
    response.add_item_ids(static_cast<int64_t>(random()) >> (i % 64));
    response.add_user_vector(std::generate_canonical<float, 24>(random));
    if (const auto score = std::bit_cast<float>(static_cast<uint32_t>(random())); std::isfinite(score)) {
      response.add_scores(score);
    }
  }
  // A new field must be set above, and written by ResponseJson.
  std::vector<const google::protobuf::FieldDescriptor*> set_fields;
  response.GetReflection()->ListFields(response, &set_fields);
  ASSERT_EQ(set_fields.size(), response.GetDescriptor()->field_count());

  v1::CandidatesResponse parsed;
  ASSERT_EQ(google::protobuf::json::JsonStringToMessage(ResponseJson(response), &parsed), absl::OkStatus());
  EXPECT_TRUE(parsed.SerializeAsString() == response.SerializeAsString());
}

TEST(RequestJson, ProtobufReadsItBack) {
  v1::CandidatesRequest full;
  full.add_item_ids(INT64_MIN);
  full.set_exclude_bloom("\xff\xfe");
  full.add_weights(0.1F);
  full.add_exclude_item_ids(3);
  (*full.mutable_features())["a"].add_strings("\"");
  for (const v1::CandidatesRequest& request : {full, {}}) {
    v1::CandidatesRequest parsed;
    ASSERT_EQ(google::protobuf::json::JsonStringToMessage(RequestJson(request), &parsed), absl::OkStatus());
    EXPECT_EQ(parsed.SerializeAsString(), request.SerializeAsString());
  }
}

}  // namespace
}  // namespace genpin
