// Every field of the handover is exported in some restart, and the next process imports each unchanged. So
// this fails if either half of a field is missing, and a new field needs a step here.
#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/dynamic_message.h>
#include <google/protobuf/util/message_differencer.h>

#include <fstream>

#include "scenario.h"

namespace pomona {
namespace {

namespace protobuf = google::protobuf;

constexpr std::array kUnexportedFields{
    "Handover.sample_size",  // Only release 0.3.0 exports it.
};

// The next process does not export these again at once.
constexpr std::array kConsumedFields{
    "Handover.own_copy",                 // Restart.StaysReadyWithoutItsReplicas covers it.
    "HandoverLink.lacks_datagrams",      // Only a rehearsal reads it.
    "HandoverSwitch.report_timeout_us",  // The start has taken some of it.
};

std::string get_field_name(const protobuf::FieldDescriptor& field) {
  return field.containing_type()->name() + "." + field.name();
}

bool is_handover_message(const protobuf::Descriptor* type) {
  return type != nullptr && type->name().starts_with("Handover");
}

void list_schema_fields(const protobuf::Descriptor& type,
                        std::map<std::string, const protobuf::FieldDescriptor*>& fields) {
  for (int index = 0; index < type.field_count(); ++index) {
    const protobuf::FieldDescriptor& field = *type.field(index);
    fields.emplace(get_field_name(field), &field);
    if (is_handover_message(field.message_type())) {
      list_schema_fields(*field.message_type(), fields);
    }
  }
}

void list_set_fields(const protobuf::Message& message, std::set<std::string>& names) {
  const protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const protobuf::FieldDescriptor* field : fields) {
    names.insert(get_field_name(*field));
    if (!is_handover_message(field->message_type())) {
      continue;
    }
    if (!field->is_repeated()) {
      list_set_fields(reflection.GetMessage(message, field), names);
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      list_set_fields(reflection.GetRepeatedMessage(message, field, index), names);
    }
  }
}

class HandoverFields : public Scenario {
 protected:
  HandoverFields() {
    std::ifstream input(POMONA_HANDOVER_DESCRIPTORS, std::ios::binary);
    protobuf::FileDescriptorSet files;
    files.ParseFromIstream(&input);
    for (const protobuf::FileDescriptorProto& file : files.file()) {
      pool_.BuildFile(file);
    }
    type_ = pool_.FindMessageTypeByName("pomona.wire.Handover");
    list_schema_fields(*type_, schema_fields_);
  }

  void start_inspected_network(const std::vector<ScenarioLink>& links) {
    start_network(links, {}, {.inspect_handover = std::bind_front(&HandoverFields::inspect_handover, this)});
  }

  // Returns directly after the handover.
  void hand_over(const std::string& router) {
    const std::uint64_t boot_id = get_simulator().get_boot_id(router);
    ASSERT_EQ(get_outcome(run_command(router, RestartRouter{})), "ok");
    for (int count = 0; get_simulator().get_boot_id(router) == boot_id; ++count, run_for(1ms)) {
      ASSERT_LT(count, 9000) << get_status(router).restart_error;
    }
  }

  void restart_gracefully(const std::string& router) {
    hand_over(router);
    run_for(500ms);
  }

  [[nodiscard]] std::vector<std::string> list_unset_fields() const {
    std::vector<std::string> names;
    for (const auto& [name, field] : schema_fields_) {
      if (!set_fields_.contains(name) && std::ranges::count(kUnexportedFields, name) == 0) {
        names.push_back(name);
      }
    }
    return names;
  }

 private:
  std::unique_ptr<protobuf::Message> parse_handover(const std::string& bytes) {
    std::unique_ptr<protobuf::Message> message(factory_.GetPrototype(type_)->New());
    EXPECT_TRUE(message->ParseFromString(bytes));
    return message;
  }

  void inspect_handover(const std::string& exported, const std::string& reexported) {
    const auto handover = parse_handover(exported);
    list_set_fields(*handover, set_fields_);
    std::string differences;
    {
      protobuf::util::MessageDifferencer differencer;
      differencer.ReportDifferencesToString(&differences);
      differencer.set_report_moves(false);
      differencer.set_report_ignores(false);
      differencer.TreatAsSet(schema_fields_.at("Handover.records"));
      differencer.TreatAsSet(schema_fields_.at("Handover.hops"));
      for (const char* name : kConsumedFields) {
        differencer.IgnoreField(schema_fields_.at(name));
      }
      differencer.Compare(*handover, *parse_handover(reexported));
    }
    EXPECT_EQ(differences, "");
  }

  protobuf::DescriptorPool pool_;
  protobuf::DynamicMessageFactory factory_;
  const protobuf::Descriptor* type_ = nullptr;
  std::map<std::string, const protobuf::FieldDescriptor*> schema_fields_;
  std::set<std::string> set_fields_;
};

TEST_F(HandoverFields, EachIsExportedAndImported) {
  start_inspected_network(make_diamond());
  add_tunnel("a/early", {"d", 1});
  add_tunnel("a/freed", {"d", 1});
  EXPECT_EQ(get_outcome(delete_tunnel("a/freed")), "ok");
  restart_gracefully("a");
  get_network().attach_forwarders(std::vector<Duration>(4, 2ms));
  run_for(1s);

  // Labels in quarantine, and a pinned standby path.
  add_tunnel("a/gold", {.tail_end = "d", .bandwidth_mbps = 100, .protection = Protection::kStandby});
  EXPECT_EQ(get_outcome(resize_tunnel("a/gold", 110)), "ok");
  EXPECT_EQ(get_outcome(run_command("a", SwitchTunnel{"gold"})), "ok");
  run_for(20s);
  EXPECT_EQ(get_outcome(delete_tunnel("a/early")), "ok");
  add_tunnel("a/t", {"d", 500});
  allow_violations("switch_unverified");
  for (const char* error : {"", "the switch is not connected"}) {
    EXPECT_EQ(get_outcome(run_command("a", ReportSwitch{get_simulator().get_boot_id("a"), error})), "ok");
  }
  run_for(1s);
  get_simulator().post_input("a", [](Router& router) { std::ignore = router.take_outage_batch(false); });
  restart_gracefully("a");

  // A move away from congestion, and a load that stays congested below its peak.
  set_load("ac", 10);
  set_load("ab", 500);
  run_for(3s);
  EXPECT_EQ(get_outcome(run_command("a", SetLoads{{{"ac", 800}}, 1h})), "ok");
  EXPECT_EQ(get_outcome(run_command("a", SetLoads{{{"ac", 795}}, 1h})), "ok");
  run_for(3s);
  restart_gracefully("a");
  set_load("ab", 0);
  set_load("ac", 0);
  wait_for_convergence();

  // A move for a reload which the head-end has not yet seen accepted.
  const auto set_capacity = [this](Mbps capacity_mbps) {
    return reconfigure_link("bd", [=](LinkSettings& link) { link.reservable_mbps = capacity_mbps; });
  };
  EXPECT_EQ(get_outcome(set_capacity(200)), "ok");
  restart_gracefully("a");
  EXPECT_EQ(get_outcome(set_capacity(1000)), "ok");
  wait_for_convergence();

  // A link that flaps, with the moves that follow each loss and each return.
  for (int round = 0; round < 2; ++round) {
    cut_link("ab");
    run_for(100ms);
    restart_gracefully("a");
    repair_link("ab");
    run_for(300ms + round * 1200ms);
    restart_gracefully("a");
  }
  while (get_link("ab").is_unstable) {
    run_for(100ms);
  }
  restart_gracefully("a");
  wait_for_convergence();

  // Tunnels that a failure has taken down.
  cut_link("bd");
  cut_link("cd");
  run_for(3s);
  restart_gracefully("a");
  repair_link("bd");
  repair_link("cd");
  wait_for_convergence();

  // A preempted tunnel, one that does not fit, and one that is held down with its standby path.
  add_tunnel("a/first", {.tail_end = "d", .bandwidth_mbps = 880, .priority = 1});
  add_tunnel("a/second", {.tail_end = "d", .bandwidth_mbps = 880, .priority = 1});
  restart_gracefully("a");
  run_for(3s);
  restart_gracefully("a");
  const RestoreOptions restore{
      .path = {"ab", "bd"}, .hold_down = true, .standby_path = LinkNames{"ac", "cd"}};
  EXPECT_EQ(get_outcome(run_command("a", PutTunnel{"gold", get_tunnel("a/gold").spec, {}, restore})), "ok");
  restart_gracefully("a");
  wait_for_convergence();

  // A start that finds a drained path, and tunnels that do not fit.
  set_drain({DrainKind::kLink, "bd"}, true);
  restart_router("a");
  run_for(3s);
  restart_gracefully("a");
  set_drain({DrainKind::kLink, "bd"}, false);

  wait_for_convergence();

  // A link that is longer than declared, and carries no UDP. A request to move crosses it.
  allow_violations("link_delay_exceeded");
  get_network().set_link_conditions("ab", {.queueing_delay = 20ms, .datagram_loss = 1});
  run_for(30s);
  get_simulator().schedule_handler(25ms, [this] { submit_command("b", SetLoads{{{"bd", 900}}}); });
  restart_gracefully("b");
  get_network().set_link_conditions("ab", {});
  set_load("bd", 0);

  EXPECT_THAT(list_unset_fields(), testing::IsEmpty());
}

}  // namespace
}  // namespace pomona
